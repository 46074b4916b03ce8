//! Compiles the C++ that extends RocksDB where its C API cannot. Each file is explained by the Rust module beside it.

fn main() {
    const SOURCES: [&str; 8] = [
        "src/rows/rocks/cache.cc",
        "src/rows/rocks/file_checksum.cc",
        "src/rows/rocks/filters.cc",
        "src/rows/rocks/handover.cc",
        "src/rows/rocks/label.cc",
        "src/rows/rocks/long_keys.cc",
        "src/rows/rocks/unwaiting.cc",
        "src/rows/rocks/write_hook.cc",
    ];
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
    }
    let headers = std::env::var("DEP_ROCKSDB_INCLUDE").expect("RocksDB's build names its headers");
    let is_macos = std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|it| it == "macos");
    // These flags must match RocksDB's own, because the classes derive from RocksDB's.
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .flag("-fno-rtti")
        .define("NDEBUG", "1")
        .define("ROCKSDB_PLATFORM_POSIX", None)
        .define(if is_macos { "OS_MACOSX" } else { "OS_LINUX" }, None)
        .flag(format!("-isystem{headers}"))
        .flag(format!("-isystem{headers}/.."))
        .files(SOURCES)
        .compile("rocks_extensions");
}
