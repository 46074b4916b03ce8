use clap::Parser;

use super::*;

const PEER_TLS: &str = "--peer-cert-file c --peer-key-file k --peer-ca-file a";

#[derive(Parser)]
#[command(no_binary_name = true, args_override_self = true)]
struct Serve {
    #[command(flatten)]
    settings: Settings,
}

fn config(more: &str) -> Result<Config, ConfigError> {
    let line = format!("--name b --data-dir /d --initial-cluster b=h2:2380,a=h1:2380 {more}");
    Config::within(Serve::try_parse_from(line.split_whitespace()).unwrap().settings, None)
}

#[test]
fn defaults_are_the_documented_ones() {
    let config = config("--listen-client 0.0.0.0:7").unwrap();
    assert_eq!(config.durability, Durability::Strict);
    assert_eq!((config.segment_bytes, config.log_retain_bytes), (64 * MIB, 4 * GIB));
    assert!(config.log_retain_follows_disk);
    assert_eq!(config.memory_limit_bytes, 2 * GIB);
    assert_eq!(config.election_timeout, Duration::from_millis(300));
    assert_eq!(config.listen_peer.to_string(), "h2:2380");
    assert_eq!(config.advertise_client.to_string(), "h2:7");
    assert_eq!(config.initial_cluster[0].name, "a");
}

#[test]
fn a_retention_is_read_as_etcd_reads_it() {
    let retention = |text| {
        config(&format!("--auto-compaction-retention {text}")).unwrap().auto_compaction_retention
    };
    let expected = [None, Some(Duration::from_hours(2)), Some(Duration::from_mins(90))];
    assert_eq!(["0", "2", "1h30m"].map(retention), expected);
}

#[test]
fn a_default_segment_fits_twice_in_what_the_state_can_hold() {
    let segment = |more| config(more).unwrap().segment_bytes / MIB;
    assert_eq!(segment("--memory-limit 64GiB"), 64);
    assert_eq!(segment("--memory-limit 500MB"), 14);
    assert_eq!(segment("--buffer-memory 64MiB --memory-limit 256MiB"), 2);
    assert_eq!(segment("--buffer-memory 64MiB"), 2);
    assert_eq!(segment("--buffer-memory 64MiB --segment-size 8MiB"), 8);
}

#[test]
fn a_small_memory_limit_takes_the_room_for_the_largest_calls_from_the_state() {
    let state_mib = |more| config(more).unwrap().for_store().memory_bytes >> 20;
    assert_eq!(state_mib("--memory-limit 256MiB"), 32);
    assert_eq!(state_mib("--memory-limit 512MiB"), 256);
    assert_eq!(state_mib("--buffer-memory 256MiB"), 128);
}

#[test]
fn a_given_memory_limit_lets_the_cache_grow_only_into_what_a_busy_node_leaves() {
    let grown_mib = |more| config(more).unwrap().for_store().grown_cache_bytes_max >> 20;
    let limits = ["--memory-limit 256MiB", "--memory-limit 2GiB", "--memory-limit 4GiB"];
    assert_eq!(limits.map(grown_mib), [0, 384, 1920]);
}

#[test]
fn only_a_limit_below_512_mib_is_too_small_to_keep_freed_memory() {
    let is_short = |more| config(more).unwrap().is_short_of_memory();
    assert!(is_short("--memory-limit 511MiB"));
    assert!(!is_short("--memory-limit 512MiB") && !is_short("--buffer-memory 64MiB"));
}

/// The reserve is counted in segments, and a rewrite of one blob file must fit into it.
#[test]
fn a_state_ends_its_blob_files_at_the_size_of_a_segment() {
    assert_eq!(config("--segment-size 2MiB").unwrap().for_store().file_bytes_max, 2 * MIB);
}

#[test]
fn the_buffers_of_as_many_busy_connections_as_may_be_open_take_an_eighth_of_the_memory_limit() {
    assert_eq!(config("--memory-limit 256MiB").unwrap().connections_max() << 16, 32 << 20);
}

#[test]
fn each_data_directory_has_a_runtime_directory_of_its_own() {
    let of = |dir| config(&format!("--data-dir {dir}")).unwrap().runtime_dir;
    assert_eq!(of("/a/n1"), of("/a/./n1/"));
    assert_ne!(of("/a/n1"), of("/b/n1"));
}

#[test]
fn every_spelling_of_a_data_directory_has_the_same_runtime_directory() {
    let root = tempfile::tempdir().unwrap();
    let of = |dir: &str| default_runtime_dir(&root.path().join(dir)).unwrap();
    std::os::unix::fs::symlink(root.path(), root.path().join("link")).unwrap();
    let before_creation = of("link/data/n1/");
    std::fs::create_dir_all(root.path().join("data/n1")).unwrap();
    std::os::unix::fs::symlink("data/n1", root.path().join("alias")).unwrap();
    for spelling in ["data/n1", "data/n1/", "data//n1/.", "data/n1/../n1", "link/data/n1", "alias"]
    {
        assert_eq!(of(spelling), before_creation, "{spelling}");
    }
}

#[test]
fn a_contradiction_is_one_line_that_names_the_flag() {
    for (flags, named) in [
        ("--name c", "--name c"),
        ("--initial-cluster b=h:1,b=h:2", "names b twice"),
        ("--initial-cluster b=h:1,a=h:1", "both b and a"),
        ("--initial-cluster b=0.0.0.0:1", "nobody can dial"),
        ("--initial-cluster h:1", "NAME=HOST:PORT"),
        ("--listen-http 0.0.0.0:2379", "--listen-http"),
        ("--runtime-dir /d/run", "--runtime-dir"),
        ("--runtime-dir /proc/run", "--runtime-dir /proc/run is not in memory"),
        ("--segment-size 1KiB", "--segment-size"),
        ("--memory-limit 1MiB", "--memory-limit"),
        ("--memory-limit 255MiB", "--memory-limit"),
        ("--buffer-memory 1MiB", "--buffer-memory"),
        ("--election-timeout 1ms", "--election-timeout"),
        ("--join --initial-cluster b=h:1", "--join"),
        ("--range-count skip", "--range-count has been removed"),
        ("--cert-file c", "--key-file"),
        ("--peer-cert-file c --peer-key-file k", "--peer-ca-file"),
        ("--config /no/such/file", "--config"),
    ] {
        let error = config(flags).unwrap_err().to_string();
        assert!(error.contains(named) && !error.contains('\n'), "{flags}: {error}");
    }
}

#[test]
fn plain_text_beyond_loopback_must_be_allowed_on_each_port_that_lacks_tls() {
    let allows = |flags, bound: &str| {
        let (config, bound) = (config(flags).unwrap(), bound.parse().unwrap());
        [Port::Client, Port::Peer].map(|port| config.check_exposure(port, bound).is_ok())
    };
    for loopback in ["127.0.1.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
        assert_eq!(allows("", loopback), [true, true]);
    }
    for open in ["0.0.0.0:1", "[::]:1", "10.0.0.1:1"] {
        assert_eq!(allows("", open), [false, false]);
        assert_eq!(allows("--insecure=False", open), [false, false]);
        assert_eq!(allows("--insecure", open), [true, true]);
        assert_eq!(allows("--insecure=1", open), [true, true]);
        assert_eq!(allows("--cert-file c --key-file k", open), [true, false]);
        assert_eq!(allows(PEER_TLS, open), [false, true]);
    }
}

#[test]
fn an_https_address_needs_tls_on_its_own_side() {
    let client_tls = "--cert-file c --key-file k";
    for (flag, value, own_side, other_side) in [
        ("--listen-client", "https://h:1", client_tls, PEER_TLS),
        ("--advertise-client", "https://h:1", client_tls, PEER_TLS),
        ("--listen-peer", "https://h:1", PEER_TLS, client_tls),
        ("--initial-cluster", "b=h:1,a=https://h:2", PEER_TLS, client_tls),
    ] {
        config(&format!("{flag} {value} {own_side}")).unwrap();
        let refusal = config(&format!("{flag} {value} {other_side} --insecure")).unwrap_err();
        assert!(refusal.to_string().starts_with(flag), "{refusal}");
    }
    config(&format!("--listen-http https://h:1 {client_tls}")).unwrap_err();
}

#[test]
fn flags_override_the_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let with = |text: &str| {
        std::fs::write(file.path(), text).unwrap();
        config(&format!("--config {} --log-retain 1GiB", file.path().display()))
    };
    let config = with("log-retain = '2GiB'\nbackground-rate = 0\njoin = true").unwrap();
    assert_eq!(config.log_retain_bytes, GIB);
    assert!(!config.log_retain_follows_disk);
    assert_eq!((config.background_bytes_per_second, config.join), (0, true));
    assert!(with("range-count = 'skip'").unwrap_err().to_string().contains("has been removed"));
    assert!(with("log-retian = 1").unwrap_err().to_string().contains("log-retian"));
    assert!(with("join = true\n= 1").unwrap_err().to_string().contains("line 2"));
}

#[test]
fn a_runtime_directory_cannot_reach_a_disk_through_a_missing_folder() {
    let refusal = super::check_runtime_dir("/dev/shm/missing/../../../var/tmp/run".as_ref());
    assert!(refusal.unwrap_err().to_string().contains("without `..`"));
}
