//! `tidemark restore`: makes an empty data directory the seed of a new cluster.

use std::path::Path;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use rustix::fs::{Access, access};
use rustix::process::geteuid;
use tidemark_archive::{Archive, LaterLogins, Location, Until};
use tidemark_kv::Quarantine;
use tidemark_log::Index;
use tidemark_offline::explain;
use tidemark_offline::restore::{restore, restore_archive, restore_snapshot};
use tidemark_server::config::{Config, Settings, default_runtime_dir};
use tidemark_server::seed::clock;
use tidemark_store::{Backup, Listing, StoreError};
use tidemark_task::{errln, outln};

use crate::archive::{Building, Source, tell_setback, warning_of_open_gap};
use crate::backup::{differing, list_rows};
use crate::progress::Progress;
use crate::recover::NEXT_STEPS;

#[derive(clap::Args)]
pub struct Args {
    /// A directory made by `tidemark backup`, a file of `etcdctl snapshot save`, or an archive's directory or `s3://BUCKET/PREFIX`
    #[arg(value_name = "URL")]
    backup: Location,
    /// Stop at this revision, or at a time such as 2027-01-10T14:02:00Z [default: the last that an archive has]
    #[arg(long, value_name = "REV|TIME")]
    until: Option<Until>,
    // Off by default, because a slot in such a span could be sold twice. It restores all the other
    // rows of a rescued backup. Give it when the restore asks for it, and no sound disk or backup is
    // left. See journal/bugs/a-rescue-undid-a-large-delete-without-saying-so.md.
    /// Accept that the backup lacks rows in this many spans of keys, where a sold slot may look free
    #[arg(long, value_name = "COUNT")]
    missing_spans: Option<usize>,
    // Off by default, because the new cluster would let in whom the old one had shut out. It also spares the reading of
    // the archive's later runs. Give it if that change is what the restore is to undo. See
    // journal/bugs/a-restore-undid-auth-enable.md.
    /// With --until: go on although users were turned on, or root's password was changed, after that point
    #[arg(long, requires = "until")]
    earlier_logins: bool,
    // Off by default, because a clock that is behind gives the new cluster revisions which an earlier
    // recovery has used. It gains a restore from an archive that only fast clocks have dated. Give it
    // when the restore asks for it. See journal/bugs/one-wrong-clock-dated-a-base.md.
    /// This machine's clock is right, although the archive is dated over a day later
    #[arg(long)]
    trust_clock: bool,
    #[command(flatten, next_help_heading = "The settings that this member will be served with")]
    settings: Settings,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::machine::fit_tool_into_cgroup(crate::machine::ARCHIVE_BYTES_MIN)?;
    let config = config_as_owner(args.settings)?;
    let _scratch = crate::confine::root_to_node(&config.data_dir, &config.runtime_dir)?;
    let consent = Consent {
        missing_spans: args.missing_spans.unwrap_or(0),
        earlier_logins: args.earlier_logins,
        warnings: Mutex::default(),
    };
    let (revision, quarantine) = match &args.backup {
        Location::Directory(path) if path.is_file() => {
            from_snapshot(path, args.until, &config, &consent)?
        }
        Location::Directory(path) if !Archive::is_in(path) => {
            from_backup(path, args.until, &config, &consent)?
        }
        location => from_archive(location, (args.until, args.trust_clock), &config, &consent)?,
    };
    outln!(
        "{} is a seed, and holds the ledger as of revision {revision}. {NEXT_STEPS}",
        config.name
    );
    for warning in consent.warnings.into_inner().expect("no thread has panicked") {
        outln!("WARNING: {warning}");
    }
    if config.archive.is_some() {
        outln!(
            "The new cluster will not write to the old one's archive. Give its members another --archive."
        );
    }
    if let Some(words) = explain(&quarantine) {
        outln!("{words}");
    }
    Ok(())
}

fn from_backup(
    path: &Path,
    until: Option<Until>,
    config: &Config,
    consent: &Consent,
) -> anyhow::Result<(Index, Quarantine)> {
    let backup = match Backup::load(path) {
        Err(StoreError::Format(unknown)) => return Err(unknown.into()),
        loaded => loaded.context("this is not a whole backup, and not an archive")?,
    };
    let revision = revision_of(backup.listing(), until)?;
    consent.check(&backup).context("nothing has been changed")?;
    let mut progress = Progress::start("restoring", Some(backup.listing().bytes()));
    let quarantine = restore(&backup, config, |bytes| progress.advance(bytes));
    Ok((revision, quarantine.context("the backup cannot be restored")?))
}

fn from_snapshot(
    path: &Path,
    until: Option<Until>,
    config: &Config,
    consent: &Consent,
) -> anyhow::Result<(Index, Quarantine)> {
    let snapshot = crate::verify::open_snapshot(path).context("nothing has been changed")?;
    let listing = snapshot.stored().listing();
    let revision = revision_of(listing, until)?;
    let mut progress = Progress::start("restoring", Some(listing.bytes()));
    let check = |backup: &_| consent.check(backup).map_err(|why| format!("{why:#}"));
    let quarantine =
        restore_snapshot((&snapshot, path), config, &check, |bytes| progress.advance(bytes));
    Ok((revision, quarantine.context("the snapshot cannot be restored")?))
}

/// The revision of a backup, which must be the one that was asked for.
fn revision_of(listing: &Listing, until: Option<Until>) -> anyhow::Result<Index> {
    let revision = listing.progress.position.index;
    ensure!(
        until.is_none_or(|it| it == Until::Revision(revision.0)),
        "nothing has been changed: this is a backup of revision {} alone, and --until needs an archive",
        revision.0
    );
    Ok(revision)
}

fn from_archive(
    location: &Location,
    (until, trusts_clock): (Option<Until>, bool),
    config: &Config,
    consent: &Consent,
) -> anyhow::Result<(Index, Quarantine)> {
    let source =
        Source { location: location.clone(), archive_key_file: config.archive_key_file.clone() };
    let (archive, manifest) = source.open().context("nothing has been changed")?;
    archive.target(&manifest, until).context("nothing has been changed")?;
    if let Some(warning) = warning_of_open_gap(&manifest, until) {
        consent.warn(warning);
    }
    let check = |base: &_| consent.check(base).map_err(|why| format!("{why:#}"));
    let warnings_before = consent.warnings.lock().expect("no thread has panicked").len();
    let restored = archive.build((&manifest, until), &mut tell_setback, |target| {
        if !trusts_clock {
            clock::check_against_archive(target.millis, SystemTime::now())?;
        }
        // Those of a base that has failed no longer apply.
        consent.warnings.lock().expect("no thread has panicked").truncate(warnings_before);
        errln!(
            "restoring cluster {:x} to revision {}, from its base of revision {}",
            manifest.cluster_id,
            target.index.0,
            target.base.index.0
        );
        let mut building = Building::start(target);
        let mut on_step = |step| building.show(step);
        let check_users = |restored: &_| {
            consent.check_logins(|| archive.later_logins(&manifest, target.index, restored))
        };
        let quarantine = restore_archive(
            (&archive, location, target),
            config,
            &check,
            &check_users,
            &mut on_step,
        )?;
        if let Some(values) = &target.lack_of_values {
            consent.warn(format!(
                "no whole base leads to this revision. Of the one that does: {values}"
            ));
        }
        anyhow::Ok((target.index, quarantine))
    });
    restored.context("the archive cannot be restored")
}

/// What the operator has accepted, and what to remind them of at the end.
struct Consent {
    missing_spans: usize,
    earlier_logins: bool,
    warnings: Mutex<Vec<String>>,
}

impl Consent {
    fn check(&self, backup: &Backup) -> anyhow::Result<()> {
        let losses = backup.losses().context("the backup cannot be restored")?;
        let rows = list_rows(&losses);
        ensure!(
            self.missing_spans == losses.spans.len(),
            "the backup lacks {}. Restore another backup, or accept that with --missing-spans {}",
            rows.as_deref().unwrap_or("no rows"),
            losses.spans.len()
        );
        if let Some(warning) = losses.damage.warning() {
            self.warn(format!(
                "when the backup was taken, {warning}. `tidemark verify` names the keys."
            ));
        }
        if let Some(rows) = rows {
            self.warn(format!("the backup lacks {rows}"));
        }
        if differing::is_marked(backup.path())? {
            self.warn(format!("when the backup was taken, {}", differing::WARNING));
        }
        Ok(())
    }

    fn check_logins(&self, read: impl FnOnce() -> LaterLogins) -> Result<(), String> {
        if self.earlier_logins {
            return Ok(());
        }
        let LaterLogins { closed_at, unread, has_gap } = read();
        if let Some(Index(revision)) = closed_at {
            return Err(format!(
                "at revision {revision}, users were turned on or root's password was changed. The new cluster would \
                 let in whom that has shut out. Run this again with --until {revision} or later, or with \
                 --earlier-logins, and then repeat that change before clients can connect. What has been copied is kept"
            ));
        }
        let gap = has_gap.then(|| "only a base has them".to_owned());
        if let Some(why) = unread.map(|it| it.to_string()).or(gap) {
            self.warn(format!(
                "some later writes have not been read ({why}). If those turned users on or changed root's password, repeat that"
            ));
        }
        Ok(())
    }

    fn warn(&self, warning: String) {
        self.warnings.lock().expect("no thread has panicked").push(warning);
    }
}

/// Becomes the owner of the data directory, and returns the configuration for that user.
fn config_as_owner(settings: Settings) -> anyhow::Result<Config> {
    let caller = geteuid();
    crate::private::become_owner_of(&Config::new(settings.clone())?.data_dir)?;
    // The default runtime directory depends on the user.
    let mut config = Config::new(settings)?;
    // An empty folder does not show that root will serve it, with a runtime directory that is closed to
    // its owner. A seed needs nothing from there, since the machine may reboot before its first start.
    let nearest = config.runtime_dir.ancestors().find(|dir| dir.exists());
    if geteuid() != caller && nearest.is_some_and(|dir| access(dir, Access::WRITE_OK).is_err()) {
        config.runtime_dir = default_runtime_dir(&config.data_dir)?;
    }
    Ok(config)
}
