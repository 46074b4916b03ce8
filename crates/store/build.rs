//! Compiles the one piece of C++, a rate limiter that RocksDB's C API has no way to define.

fn main() {
    const SOURCE: &str = "src/rocks/write_hook.cc";
    println!("cargo::rerun-if-changed={SOURCE}");
    let headers = std::env::var("DEP_ROCKSDB_INCLUDE").expect("RocksDB's build names its headers");
    // These flags must match RocksDB's own, because the class derives from one of RocksDB's.
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .flag("-fno-rtti")
        .define("NDEBUG", "1")
        .flag("-isystem")
        .flag(headers)
        .file(SOURCE)
        .compile("write_hook");
}
