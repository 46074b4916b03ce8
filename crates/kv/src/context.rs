//! What a request's outcome may depend on besides the rows.

use tidemark_formats::ClusterVersion;

/// The facts about the cluster under which a request is evaluated. The default allows only what every
/// cluster does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Context {
    /// The version in the committed membership. It says which requests exist.
    pub version: ClusterVersion,
}
