//! Each mistake with an archive gets an error that names it, and changes nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use super::s3::{Proxy, Server, Weather};
use super::{Place, await_alarm, last_write, written_by};
use crate::cluster::Cluster;
use crate::program::{assert_says, copy, tidemark};

fn files_in(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files =
        walkdir::WalkDir::new(dir).into_iter().flatten().filter(|it| it.file_type().is_file());
    files.map(|it| (it.path().to_owned(), fs::read(it.path()).unwrap())).collect()
}

#[tokio::test]
async fn a_wrong_key_url_or_time_is_refused_before_anything_is_written() {
    let dir = tempfile::tempdir().unwrap();
    let keyless = Place::in_directory(dir.path());
    let place = keyless.clone().with_key(&dir.path().join("key")).await;
    let wrong = keyless.clone().with_key(&dir.path().join("other")).await;
    let mut cluster = place.start_cluster(1, "").await;
    cluster.write(5, 100).await;
    place.await_revision(last_write(&cluster)).await;
    cluster.nodes[0].stop().await;
    let (files, new) = (files_in(Path::new(&place.url)), Cluster::plan(1, "127.0.0.1", ""));

    let at = |url: &str| Place { url: url.to_owned(), ..place.clone() };
    for (place, flags, cause) in [
        (&keyless, "", "the archive is encrypted"),
        (&wrong, "", "the wrong key"),
        (&place, "--until 1000000", "does not cover revision 1000000. It has revisions 1 to"),
        (&place, "--until 0", "does not cover revision 0"),
        (&place, "--until 2020-01-01T00:00:00Z", "does not cover 2020-01-01"),
        (&place, "--until 2999-01-01T00:00:00+02:00", "leave out --until"),
        (&place, "--until 14:02", "its zone"),
        (&at("gs://ledger/a"), "", "`gs` is not served"),
        (&at(&format!("{}-typo", place.url)), "", "not an archive"),
    ] {
        assert_says(&place.restore(&new.nodes[0], flags).await.unwrap_err(), cause);
        assert!(!new.nodes[0].data_dir.exists(), "{cause}");
    }
    assert_says(
        &at(&format!("file://{}-typo", place.url)).run("archive verify", "").await.unwrap_err(),
        "no archive",
    );
    for (flags, cause) in [
        ("--archive ftp://host/a".to_owned(), "`ftp` is not served"),
        (format!("--archive {}/archive", new.nodes[0].data_dir.display()), "inside --data-dir"),
        (format!("--archive {} --archive-keep 0", place.url), "at least 1s"),
        (format!("--archive {} --archive-keep 30m", place.url), "for minutes"),
        (
            format!("--archive {} --archive-key-file /nonexistent", place.url),
            "--archive-key-file /nonexistent",
        ),
    ] {
        assert_says(
            &tidemark(&format!("{} {flags}", new.nodes[0].arguments())).await.unwrap_err(),
            cause,
        );
    }

    // A member with the wrong key serves, and leaves the archive alone.
    cluster.nodes[0].flags = format!("{} {}", cluster.nodes[0].flags, wrong.flags);
    cluster.start_all().await;
    cluster.write(5, 100).await;
    await_alarm(&cluster.nodes[0], "the wrong key").await;
    assert!(files_in(Path::new(&place.url)) == files, "the archive has changed");
}

#[tokio::test]
async fn a_damaged_object_is_named_and_the_restore_goes_on_once_it_is_avoided() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path());
    let mut cluster = place.start_cluster(1, "").await;
    let backup = async |cluster: &Cluster| {
        place.run("backup", &format!("--endpoints {}", cluster.endpoints())).await.unwrap()
    };
    cluster.write(20, 3000).await;
    place.await_revision(last_write(&cluster)).await;
    backup(&cluster).await;
    cluster.write(5, 3000).await;
    let sound = last_write(&cluster);
    place.await_revision(sound).await;
    cluster.write(1, 3000).await;
    place.await_revision(last_write(&cluster)).await;
    cluster.nodes[0].stop().await;
    let holder = |key: &str, folder: &str| {
        let (files, value) =
            (files_in(&Path::new(&place.url).join(folder)), &cluster.acknowledged[key].1);
        files
            .into_iter()
            .find(|(_, bytes)| bytes.windows(value.len()).any(|it| it == value))
            .unwrap()
    };
    let (run, values) = (holder("key/000025", "runs"), holder("key/000000", "bases"));
    let name = |path: &Path| path.file_name().unwrap().to_str().unwrap().to_owned();

    let mut new = Cluster::plan(1, "127.0.0.1", "");
    fs::write(&values.0, &values.1[1..]).unwrap();
    fs::remove_file(&run.0).unwrap();
    let said = place.run("archive verify", "").await.unwrap_err();
    assert_says(&said, &format!("{} is damaged", name(&values.0)));
    assert_says(&said, &format!("{} is missing", name(&run.0)));
    assert_says(&place.restore(&new.nodes[0], "").await.unwrap_err(), &name(&values.0));
    fs::write(&values.0, &values.1).unwrap();
    assert_says(&place.restore(&new.nodes[0], "").await.unwrap_err(), &name(&run.0));
    assert_says(&tidemark(&new.nodes[0].arguments()).await.unwrap_err(), "restore");

    // The last try has got beyond this revision.
    place.restore(&new.nodes[0], &format!("--until {}", sound - 2)).await.unwrap();
    new.start_new("--from-seed").await;
    new.acknowledged = written_by(&cluster, sound - 2);
    new.assert_nothing_is_lost().await;
    assert_eq!(crate::sales::owner(&new.nodes[0], "key/000024").await, None);

    // The next base does not rest on an object that is gone.
    fs::remove_file(&values.0).unwrap();
    cluster.start_all().await;
    backup(&cluster).await;
    assert_eq!(place.export("").await.unwrap(), cluster.acknowledged);
}

#[tokio::test]
async fn a_rehearsal_and_a_rolled_back_cluster_write_nothing_to_the_archive() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path());
    let mut cluster = place.start_cluster(1, "").await;
    cluster.write(5, 100).await;
    cluster.nodes[0].stop().await;
    let early = dir.path().join("early");
    copy(&cluster.nodes[0].data_dir, &early).await;
    cluster.start_all().await;
    cluster.write(5, 100).await;
    place.await_revision(last_write(&cluster)).await;
    cluster.nodes[0].stop().await;
    let files = files_in(Path::new(&place.url));

    let mut rehearsal = Cluster::plan(1, "127.0.0.1", &format!("--archive {}", place.url));
    assert_says(&place.restore(&rehearsal.nodes[0], "").await.unwrap(), "another --archive");
    rehearsal.start_new("--from-seed").await;
    rehearsal.acknowledged = cluster.acknowledged.clone();
    rehearsal.write(5, 100).await;
    await_alarm(&rehearsal.nodes[0], "two clusters have one URL").await;
    let backup = place.run("backup", &format!("--endpoints {}", rehearsal.endpoints())).await;
    assert_says(&backup.unwrap_err(), "two clusters have one URL");
    assert!(files_in(Path::new(&place.url)) == files, "the archive has changed");

    // At a URL of its own, it begins with a base, since its log does not lead to its state.
    let own = Place::in_directory(rehearsal.dir.path());
    rehearsal.nodes[0].stop().await;
    Cluster::list_as_members(&mut rehearsal.nodes, &format!("--archive {}", own.url));
    rehearsal.start_all().await;
    rehearsal.write(5, 100).await;
    own.await_revision(last_write(&rehearsal)).await;
    assert_eq!(own.export("").await.unwrap(), rehearsal.acknowledged);

    // The same cluster, with the same member, goes on from an earlier point.
    cluster.nodes[0].wipe();
    copy(&early, &cluster.nodes[0].data_dir).await;
    cluster.nodes[0].recover("--adopt").await.unwrap();
    cluster.acknowledged.clear();
    cluster.start_all().await;
    cluster.write(40, 100).await;
    await_alarm(&cluster.nodes[0], "has another write at revision").await;
    assert!(files_in(Path::new(&place.url)) == files, "the archive has changed");
}

#[tokio::test]
async fn wrong_credentials_a_missing_bucket_and_a_store_without_conditions_are_named() {
    let Some(server) = Server::start().await else { return };
    let (proxy, cluster) = (Proxy::before(&server).await, Cluster::start(1, "").await);
    let (place, endpoints) =
        (Place::in_bucket(&proxy.address), format!("--endpoints {}", cluster.endpoints()));
    let with = |name, value: &str| {
        let variables = place.variables.iter().cloned().chain([(name, value.to_owned())]).collect();
        Place { variables, ..place.clone() }
    };
    for (place, cause) in [
        (with("AWS_SECRET_ACCESS_KEY", "wrong"), "SignatureDoesNotMatch"),
        (with("AWS_ACCESS_KEY_ID", "made-up\r"), "AWS_ACCESS_KEY_ID"),
        (with("AWS_ENDPOINT_URL_S3", &proxy.address), "must be a URL"),
        (Place { url: "s3://absent/a".to_owned(), ..place.clone() }, "NoSuchBucket"),
        (place.clone(), "there is no archive"),
    ] {
        assert_says(&place.run("archive status", "").await.unwrap_err(), cause);
    }
    proxy.set(Weather::IgnoresConditions);
    assert_says(&place.run("backup", &endpoints).await.unwrap_err(), "ignores If-None-Match");
    assert_says(&place.run("archive status", "").await.unwrap_err(), "there is no archive");
}
