//! A temporary switch between designs of the write path, for one benchmark. Some are not safe.

/// Whether the environment variable `TIDEMARK_RIVAL` selects this design.
pub fn is(name: &str) -> bool {
    static CHOSEN: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    CHOSEN.get_or_init(|| std::env::var("TIDEMARK_RIVAL").unwrap_or_default()) == name
}
