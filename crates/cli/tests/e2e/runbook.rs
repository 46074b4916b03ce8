//! An operator follows "After a disaster" in the runbook. The commands come from the document itself.

use std::fs;
use std::path::Path;

use crate::cluster::Cluster;
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, repository, run};
use crate::recover::number_after;
use crate::sales::{owner, sell};

/// One block of commands.
struct Step {
    /// The text between the previous block and this one.
    text: String,
    /// The block's first line, which is a comment that says where to run it.
    place: String,
    commands: Vec<String>,
}

fn steps() -> Vec<Step> {
    let runbook = fs::read_to_string(repository("docs/runbook.md")).unwrap();
    let (_, section) = runbook.split_once("\n## After a disaster\n").unwrap();
    let (section, _) = section.split_once("\n## ").unwrap();
    let pieces: Vec<_> = section.split("```").collect();
    let step = |[text, block]: &[&str; 2]| {
        let lines = block.strip_prefix("sh\n").unwrap().trim().lines();
        let mut lines = lines.map(|line| line.trim().to_owned());
        Step { text: (*text).to_owned(), place: lines.next().unwrap(), commands: lines.collect() }
    };
    pieces.as_chunks().0.iter().map(step).collect()
}

/// Runs one line in a shell, and returns what it printed. The test stands in for systemd.
async fn type_on(node: &mut Node, line: &str, endpoints: &str) -> String {
    match line {
        "systemctl disable --now tidemark" => node.stop().await,
        "systemctl enable --now tidemark" => node.start(),
        _ => {
            assert!(!line.contains("systemctl"), "the test does not know `{line}`");
            if line.contains("--accept-loss") {
                node.note_unsure_revisions().await;
            }
            let programs = Path::new(TIDEMARK).parent().unwrap().display();
            let mut shell = command("sh", "-euc");
            shell.arg(line).env("DIR", &node.data_dir).env("ENDPOINTS", endpoints);
            shell.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
            let printed = run(&mut shell, "").await;
            return printed.unwrap_or_else(|why| panic!("`{line}` on {}: {why}", node.name));
        }
    }
    String::new()
}

/// `n1` has missed a sale that `n4` has, and `n4` was added with `--join`. `n2` and `n3` have new disks.
/// `n5` cannot be reached, and comes back at the end.
async fn disaster() -> Cluster {
    let mut cluster = Cluster::start(3, "").await;
    for voters in 4..=5 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.write(5, 100).await;
    cluster.nodes[0].stop().await;
    let sold = sell(&cluster.nodes[3], "seat", "ada").await;
    cluster.nodes[3].await_status("the sale", |it| it.applied_index >= sold).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter().for_each(Node::wipe);
    cluster.nodes[..4].iter_mut().for_each(Node::start);
    cluster.nodes[3].await_reason("follow \"After a disaster\" in the runbook").await;
    for node in &cluster.nodes[..3] {
        node.status().await;
    }
    cluster
}

#[tokio::test]
async fn the_steps_after_a_disaster_work_as_they_are_written() {
    let (mut cluster, steps) = (disaster().await, steps());
    assert_says(&steps[0].text, "is your duty");
    let endpoints = cluster.endpoints();
    // The term and the index that each node's preview has shown, and the node.
    let mut previews: Vec<(i64, i64, usize)> = Vec::new();
    let mut printed = String::new();

    for step in &steps {
        if step.text.contains("**Drop `--join`**") {
            Cluster::list_as_members(&mut cluster.nodes[..4], "");
        }
        if step.text.contains("add it as a new member") {
            cluster.nodes.pop();
            add_member(&mut cluster, "").await;
        }
        let chosen = || previews.iter().max().expect("nothing has been previewed").2;
        let machines: Vec<usize> = match step.place.as_str() {
            "# On every machine that you can reach:" => (0..4).collect(),
            "# On every machine that has data:" => vec![0, 3],
            "# On the chosen machine:" => vec![chosen()],
            "# On every other machine that you can reach:" => {
                (0..4).filter(|node| *node != chosen()).collect()
            }
            "# On an old machine that comes back:" => vec![4],
            other => panic!("the test does not know `{other}`"),
        };
        for machine in machines {
            for line in &step.commands {
                let said = type_on(&mut cluster.nodes[machine], line, &endpoints).await;
                if said.contains("Nothing has been changed") {
                    let index = number_after(&said, "holds everything up to index ");
                    previews.push((number_after(&said, " of term "), index, machine));
                }
                printed += &said;
            }
        }
    }

    assert_says(&printed, " from the seed.");
    assert_says(&printed, "may be lost");
    await_voters(&cluster, 5).await;
    assert_eq!(owner(&cluster.nodes[4], "seat").await.unwrap().0, "ada");
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
}
