//! What the benchmarks of single features share: calls that outlast an election, and the words for their results.

use std::time::Duration;

use tidemark_etcd::{CallError, Client, Code, pb};
use tokio::time::{Instant, sleep};

pub const PAUSE: Duration = Duration::from_millis(10);

pub async fn find_leader(endpoints: &[String]) -> anyhow::Result<usize> {
    for (node, endpoint) in endpoints.iter().enumerate() {
        let client = Client::new(endpoint);
        time_a_put(&client).await?;
        let status = client.status().await?;
        if status.header.is_some_and(|header| header.member_id == status.leader) {
            return Ok(node);
        }
    }
    anyhow::bail!("no node leads")
}

pub async fn time_a_put(client: &Client) -> Result<Duration, CallError> {
    let (began, put) =
        (Instant::now(), pb::PutRequest { key: "probe".into(), ..Default::default() });
    insist(|| client.put(&put)).await.map(|_| began.elapsed())
}

/// Repeats a call through an overload or an election.
pub async fn insist<T, F: Future<Output = Result<T, CallError>>>(
    call: impl Fn() -> F,
) -> Result<T, CallError> {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        match call().await {
            Err(CallError::Status(status)) if status.code == Code::NotFound => {
                return Err(status.into());
            }
            Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
            outcome => return outcome,
        }
    }
}

pub fn summary(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |percent| {
        times.get(times.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    };
    format!(
        "{:.1?} at least, {:.1?} at p50, {:.1?} at p99 and {:.1?} at most",
        at(0),
        at(50),
        at(99),
        at(100)
    )
}

pub fn peak_memory(pid: u32) -> String {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    peak.unwrap_or("unknown").trim().to_owned()
}
