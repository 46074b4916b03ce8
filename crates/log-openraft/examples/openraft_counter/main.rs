//! Three openraft members in one process keep a counter, which every run raises by ten.
//!
//!     cargo run --release --example openraft_counter -- /tmp/counter new
//!     cargo run --release --example openraft_counter -- /tmp/counter

mod host;
mod machine;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use openraft::BasicNode;
use tidemark_log_openraft::{Config, RealDisk, Start};

const IDS: [u64; 3] = [1, 2, 3];

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let root = args.next().ok_or("usage: openraft_counter DIR [new]")?;
    let start = if args.next().as_deref() == Some("new") { Start::New } else { Start::Restart };
    println!("the counter is at {}", add_ten(Path::new(&root), start).await?);
    Ok(())
}

async fn add_ten(root: &Path, start: Start) -> Result<u64, Box<dyn Error>> {
    let cluster = host::Cluster::default();
    for id in IDS {
        // In production the runtime directory belongs under /run.
        let config = Config::new(root.join(id.to_string()), root.join("run"));
        let member = cluster.start(id, (Arc::new(RealDisk), config), start).await?;
        if start == Start::New && id == 3 {
            member
                .raft
                .initialize(BTreeMap::from(IDS.map(|id| (id, BasicNode::default()))))
                .await?;
        }
    }
    let sum = cluster.add(10).await;
    for id in IDS {
        cluster.stop(id).await?;
    }
    Ok(sum)
}

#[tokio::test]
async fn counter_survives_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let first = add_ten(root.path(), Start::New).await.unwrap();
    assert!(first >= 10 && add_ten(root.path(), Start::Restart).await.unwrap() >= first + 10);
}
