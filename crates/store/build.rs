//! Compiles the C++ that defines a rate limiter, a checksum, a table property, a memtable and the ends of blocks.
//! RocksDB's C API can do none of those.

fn main() {
    const SOURCES: [&str; 5] = [
        "src/rows/rocks/file_checksum.cc",
        "src/rows/rocks/handover.cc",
        "src/rows/rocks/label.cc",
        "src/rows/rocks/long_keys.cc",
        "src/rows/rocks/write_hook.cc",
    ];
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
    }
    let headers = std::env::var("DEP_ROCKSDB_INCLUDE").expect("RocksDB's build names its headers");
    // These flags must match RocksDB's own, because the classes derive from RocksDB's.
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .flag("-fno-rtti")
        .define("NDEBUG", "1")
        .flag("-isystem")
        .flag(headers)
        .files(SOURCES)
        .compile("rocks_extensions");
}
