//! The commands in the surroundings that shells, templates, service managers and containers give them.

use std::fs::{self, File};
use std::os::unix::fs::{chown, lchown, symlink};
use std::process::Stdio;

use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use crate::backup::back_up;
use crate::cluster::Cluster;
use crate::program::{TIDEMARK, assert_says, command, eventually, note_not_run, run, within_limit};
use crate::tools::contents;

const NOBODY: u32 = 65534;

async fn exit_code(arguments: &str, output: impl Fn() -> Stdio) -> Option<i32> {
    let mut command = command(TIDEMARK, arguments);
    command.stdout(output()).stderr(output());
    within_limit(arguments, command.status()).await.unwrap().code()
}

#[tokio::test]
async fn a_command_whose_reader_has_gone_does_its_work_and_keeps_its_exit_code() {
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    let backup = cluster.dir.path().join("backup").display().to_string();
    let node = &mut cluster.nodes[0];
    node.start();
    node.status().await;
    let at = format!("--endpoints {}", node.client);
    assert_eq!(exit_code(&format!("status {at}"), closed).await, Some(1), "there is no leader");
    for line in ["init", "status", &format!("backup {backup}"), "bench --seconds 1 --rate 10"] {
        assert_eq!(exit_code(&format!("{line} {at}"), closed).await, Some(0), "{line}");
    }
    node.stop().await;
    let dir = node.data_dir.display();
    let runtime_dir = node.runtime_dir.as_ref().unwrap().display();
    for line in [
        format!("verify {backup}"),
        format!("inspect {dir}"),
        format!("recover {dir} --runtime-dir {runtime_dir} --rejoin"),
        node.arguments().replace("serve --die-with-parent", &format!("restore {backup}")),
    ] {
        assert_eq!(exit_code(&line, closed).await, Some(0), "{line}");
    }
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    assert_eq!(exit_code(&format!("verify {backup}"), full).await, Some(1));
}

#[tokio::test]
async fn an_empty_variable_counts_as_unset_and_an_unknown_one_is_named() {
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    let node = &mut cluster.nodes[0];
    let mut program = std::process::Command::new(TIDEMARK);
    program.envs([("TIDEMARK_JOIN", ""), ("TIDEMARK_CONFIG", ""), ("TIDEMARK_CLIENT_CA_FILE", "")]);
    program.envs([("TIDEMARK_LOG_RETIAN", "1GiB"), ("TIDEMARK_ENDPOINTS", &node.client)]);
    node.start_with(program);
    node.await_message("TIDEMARK_LOG_RETIAN").await;
    node.status().await;
    assert!(!node.messages().contains("TIDEMARK_ENDPOINTS"), "the tools read that one");

    let mut status = command(TIDEMARK, &format!("status --endpoints {}", node.client));
    status.envs([("TIDEMARK_CACERT", ""), ("TIDEMARK_CA_CERT", "ca.pem")]);
    let said = run(&mut status, "").await.unwrap_err();
    assert_says(&said, "TIDEMARK_CA_CERT");
    assert_says(&said, "there is no leader");
}

#[tokio::test]
async fn a_variable_that_stops_a_node_is_named() {
    let cluster = Cluster::plan(1, "127.0.0.1", "--cert-file c --key-file k");
    for (name, value) in [
        ("TIDEMARK_JOIN", "maybe"),
        ("TIDEMARK_CLIENT_CA_FILE", ""),
        ("TIDEMARK_RANGE_COUNT", "skip"),
    ] {
        let mut serve = command(TIDEMARK, &cluster.nodes[0].arguments());
        assert_says(&run(serve.env(name, value), "").await.unwrap_err(), name);
    }
}

#[tokio::test]
async fn a_path_that_was_not_meant_so_creates_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("tidemark.toml");
    let refusal_of = async |line: &str, variable: Option<(&str, &str)>| {
        let mut program = command(TIDEMARK, line);
        run(program.current_dir(dir.path()).envs(variable), "").await.unwrap_err()
    };
    let serve = "serve --name n1 --initial-cluster n1=127.0.0.1:1";
    for (path, cause) in [
        ("gs://ledger/monday", "this is a URL"),
        ("\"/volume/data\"", "quotes"),
        ("${VOLUME}/data", "a variable"),
        ("~/data", "only a shell expands"),
    ] {
        for line in [
            "backup --endpoints 127.0.0.1:1",
            "backup --endpoints 127.0.0.1:1 new --base",
            "restore --data-dir new",
            "verify",
            "archive verify",
            "serve --archive",
            "inspect",
            "recover",
            "dev --data-dir",
            "floor --data-dir",
            "bench --plot",
            "serve --runtime-dir",
            "serve --cert-file",
        ] {
            assert_says(&refusal_of(&format!("{line} {path}"), None).await, cause);
        }
        let said = refusal_of(serve, Some(("TIDEMARK_DATA_DIR", path))).await;
        assert_says(&said, cause);
        assert_says(&said, "TIDEMARK_DATA_DIR");
        fs::write(&file, format!("data-dir = '{path}'")).unwrap();
        assert_says(&refusal_of(&format!("{serve} --config tidemark.toml"), None).await, cause);
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1, "only the file is there");
}

/// Its configuration file is a pipe, which holds the node at the very beginning of its start.
#[tokio::test]
async fn a_reload_does_not_kill_a_node_that_is_starting() {
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    let file = cluster.dir.path().join("tidemark.toml");
    run(command("mkfifo", "").arg(&file), "").await.unwrap();
    let node = &mut cluster.nodes[0];
    node.flags = format!("{} --config {}", node.flags, file.display());
    node.start();
    let open = async || pipe::OpenOptions::new().open_sender(&file);
    let writer = eventually("the node to open its file", open).await;
    node.signal(Signal::HUP);
    drop(writer);
    node.status().await;
    node.stop().await;
}

/// A cluster of one that root will serve, on an empty folder that a user has made.
fn plan_in_a_users_folder() -> Option<Cluster> {
    if !rustix::process::geteuid().is_root() {
        note_not_run("a node of root's in a user's folder: the tests do not run as root");
        return None;
    }
    if !has_landlock() {
        note_not_run("a node of root's in a user's folder: this kernel lacks Landlock");
        return None;
    }
    let cluster = Cluster::plan(1, "127.0.0.1", "");
    fs::create_dir(&cluster.nodes[0].data_dir).unwrap();
    chown(&cluster.nodes[0].data_dir, Some(NOBODY), Some(NOBODY)).unwrap();
    Some(cluster)
}

#[tokio::test]
async fn root_restores_and_recovers_a_node_that_it_serves_in_a_users_folder() {
    let Some(mut cluster) = plan_in_a_users_folder() else { return };
    let mut old = Cluster::start(1, "").await;
    old.write(5, 1000).await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();

    cluster.nodes[0].restore(&backup).await.unwrap();
    cluster.start_new("").await;
    cluster.acknowledged = old.acknowledged.clone();
    cluster.write(5, 1000).await;
    cluster.nodes[0].stop().await;
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;

    cluster.nodes[0].kill();
    cluster.nodes[0].recover("--rejoin").await.unwrap();
    cluster.nodes[0].restore(&backup).await.unwrap();
}

#[tokio::test]
async fn files_of_roots_in_a_users_folder_do_not_make_root_follow_that_users_link() {
    let Some(mut cluster) = plan_in_a_users_folder() else { return };
    cluster.start_new("").await;
    let [backup, target] = ["backup", "roots"].map(|name| cluster.dir.path().join(name));
    back_up(&cluster, &backup).await.unwrap();
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.recover("--rejoin").await.unwrap();

    let link = node.data_dir.join("RESTORING");
    symlink(&target, &link).unwrap();
    lchown(&link, Some(NOBODY), Some(NOBODY)).unwrap();
    node.restore(&backup).await.unwrap_err();
    assert!(!target.exists());
}

/// The backup's listing is a pipe at first, which holds the command after it has looked for links.
#[tokio::test]
async fn root_follows_no_link_that_a_user_plants_while_it_restores() {
    let Some(mut cluster) = plan_in_a_users_folder() else { return };
    cluster.start_new("").await;
    let [backup, target, aside] =
        ["backup", "roots", "aside"].map(|it| cluster.dir.path().join(it));
    back_up(&cluster, &backup).await.unwrap();
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.recover("--rejoin").await.unwrap();
    let listing = backup.join("LISTING");
    fs::rename(&listing, &aside).unwrap();
    run(command("mkfifo", "").arg(&listing), "").await.unwrap();

    let plant = async {
        let open = async || pipe::OpenOptions::new().open_sender(&listing);
        let mut writer = eventually("the command to open the listing", open).await;
        let link = node.data_dir.join("RESTORING");
        symlink(&target, &link).unwrap();
        lchown(&link, Some(NOBODY), Some(NOBODY)).unwrap();
        fs::rename(&aside, &listing).unwrap();
        writer.write_all(&fs::read(&listing).unwrap()).await.unwrap();
    };
    let (said, ()) = tokio::join!(node.restore(&backup), plant);
    assert!(!target.exists(), "{said:?}");
    assert_says(&said.unwrap_err(), "Permission denied");
}

#[tokio::test]
async fn root_creates_no_directory_where_a_users_link_leads() {
    let Some(mut cluster) = plan_in_a_users_folder() else { return };
    let (roots, node) = (cluster.dir.path().join("roots"), &mut cluster.nodes[0]);
    fs::create_dir(&roots).unwrap();
    let link = node.data_dir.join("link");
    symlink(&roots, &link).unwrap();
    lchown(&link, Some(NOBODY), Some(NOBODY)).unwrap();
    node.spec.data_dir = link.join("planted");
    node.restore(&roots).await.unwrap_err();
    assert!(!roots.join("planted").exists());
}

#[tokio::test]
#[should_panic(expected = "root has followed the link")]
async fn a_node_that_root_serves_in_a_users_folder_follows_no_link_of_that_user() {
    let Some(mut cluster) = plan_in_a_users_folder() else {
        panic!("root has followed the link wherever this test can run")
    };
    cluster.start_new("").await;
    let (node, target) = (&cluster.nodes[0], cluster.dir.path().join("roots"));
    let link = node.data_dir.join("USERS");
    symlink(&target, &link).unwrap();
    lchown(&link, Some(NOBODY), Some(NOBODY)).unwrap();
    for line in ["user add root:secret", "auth enable"] {
        crate::program::etcdctl(&node.client, line).await.unwrap();
    }
    eventually("the mark of users", async || fs::metadata(&link)).await;
    assert!(!target.exists(), "root has followed the link");
}

/// Runs `tidemark` as on a kernel without Landlock. Returns whether it succeeded, and its errors.
fn without_landlock(arguments: &str) -> (bool, String) {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
    const LANDLOCK_CREATE_RULESET: i64 = 444;
    let mut command = command(TIDEMARK, arguments);
    let run = move || {
        let unknown = SeccompAction::Errno(rustix::io::Errno::NOSYS.raw_os_error().cast_unsigned());
        let (rules, arch) = ([(LANDLOCK_CREATE_RULESET, Vec::new())], std::env::consts::ARCH);
        let filter = SeccompFilter::new(
            rules.into(),
            SeccompAction::Allow,
            unknown,
            arch.try_into().unwrap(),
        );
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
        command.as_std_mut().output().unwrap()
    };
    // The filter binds only that thread and its children.
    let output = std::thread::spawn(run).join().unwrap();
    (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
}

#[tokio::test]
async fn without_landlock_root_changes_nothing_in_a_users_folder_and_says_how_to_go_on() {
    let Some(mut cluster) = plan_in_a_users_folder() else { return };
    cluster.start_new("").await;
    cluster.write(5, 1000).await;
    let backup = cluster.dir.path().join("backup");
    back_up(&cluster, &backup).await.unwrap();
    let node = &mut cluster.nodes[0];
    node.stop().await;

    let (before, recover) = (contents(&node.data_dir), node.recover_command() + " --accept-loss");
    for arguments in [&recover, &node.restore_arguments(&backup)] {
        let (has_succeeded, said) = without_landlock(arguments);
        assert!(!has_succeeded && contents(&node.data_dir) == before, "{said}");
        assert_says(&said, &format!("chown -R {NOBODY} {}", node.data_dir.display()));
    }
    chown(&node.data_dir, Some(0), Some(0)).unwrap();
    let (has_succeeded, said) = without_landlock(&recover);
    assert!(has_succeeded, "{said}");
}

fn has_landlock() -> bool {
    use landlock::{AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr};
    let required = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    required.handle_access(AccessFs::Refer).is_ok()
}
