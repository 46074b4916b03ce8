//! Picks the node, and decides when a message is sent. If it is wrong, calls are slower, but none is repeated.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidemark_etcd::{CallError, Client as Node};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout_at};

use crate::Config;
use crate::error::is_passing;
use crate::queue::{Failed, Queue};
use crate::stream::Stream;

/// A message is sent once the waiting attempts are one in so many of the open ones.
///
/// By Little's law, gathering them then takes that part of a call's latency. A few callers never wait, and no timer is
/// needed under load.
const OPEN_PER_WAITING: usize = 8;
/// It is sent after this long in any case, since the open ones may be slow.
const GATHERING_MAX: Duration = Duration::from_millis(1);
/// How often the node in use is judged, and how long it may be silent before the others are asked.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const SILENCE_MAX: Duration = Duration::from_millis(200);
/// The pause between two searches for a better node doubles up to this.
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(5);
/// How long a search waits for a leader once another node has answered, without and with a stream in use.
const HURRIED: Duration = Duration::from_millis(20);
const UNHURRIED: Duration = Duration::from_millis(500);

pub(crate) async fn run(config: Config, queue: Arc<Queue>) {
    let node = |endpoint: &String| {
        Node::with_tls(endpoint, config.tls.clone())
            .with_login(config.login.clone())
            .with_timeout(config.timeout)
    };
    let nodes: Vec<_> = config.endpoints.iter().map(node).collect();
    let mut better = None;
    loop {
        let mut stream = match better {
            Some(stream) => stream,
            None => connect(&nodes, &queue).await,
        };
        queue.set_route(Ok(stream.node.address().to_owned()));
        better = serve(&mut stream, &nodes, &queue, config.timeout).await;
        if better.is_none() {
            queue.set_route(Err(format!("the stream to {} has ended", stream.node.address())));
        }
        tokio::spawn(stream.finish(config.timeout));
    }
}

/// Tries until some node answers. Calls need not wait out a refusal that will last, such as that of a password.
async fn connect(nodes: &[Node], queue: &Queue) -> Stream {
    let mut pause = HURRIED;
    loop {
        let error = match search(nodes.to_vec(), HURRIED).await {
            Ok(stream) => return stream,
            Err(error) => error,
        };
        queue.set_route(Err(error.to_string()));
        if let CallError::Status(status) = &error
            && !is_passing(status)
        {
            // The login's own outcome may be unknown, but that of these attempts is not.
            let failed = if status.code == tidemark_etcd::Code::Unknown {
                Failed::Untaken
            } else {
                Failed::Refused
            };
            for attempt in queue.take_all() {
                let _ = attempt.outcome.send(Err(failed(status.clone())));
            }
        }
        sleep(pause).await;
        pause = (pause * 2).min(UNHURRIED);
    }
}

/// Opens a stream to each node. Returns the first of a leader, or else that of the earliest node which has answered.
async fn search(nodes: Vec<Node>, patience: Duration) -> Result<Stream, CallError> {
    let open = |(place, node)| async move { (place, Stream::open(node).await) };
    let mut opening: JoinSet<_> = nodes.into_iter().enumerate().map(open).collect();
    let (mut found, mut error) = (Vec::new(), None);
    let mut deadline = Instant::now() + Duration::from_hours(24);
    while let Ok(Some(Ok((place, outcome)))) = timeout_at(deadline, opening.join_next()).await {
        match outcome {
            Ok(stream) if stream.is_leader => return Ok(stream),
            Ok(stream) => {
                deadline = deadline.min(Instant::now() + patience);
                found.push((place, stream));
            }
            // What a node has said tells more than that another is down.
            Err(why) if !matches!(error, Some(CallError::Status(_))) => error = Some(why),
            Err(_) => {}
        }
    }
    let earliest = found.into_iter().min_by_key(|(place, _)| *place).map(|(_, stream)| stream);
    earliest.ok_or_else(|| {
        error.unwrap_or_else(|| CallError::NotSent("there is no endpoint".to_owned()))
    })
}

/// Gives attempts to a stream until it is of no more use, or a better one is found. Returns that.
async fn serve(
    stream: &mut Stream,
    nodes: &[Node],
    queue: &Queue,
    timeout: Duration,
) -> Option<Stream> {
    let others: Vec<_> =
        nodes.iter().filter(|it| it.address() != stream.node.address()).cloned().collect();
    let mut searching = JoinSet::new();
    let (mut next_search, mut pause) = (Instant::now(), LOOK_INTERVAL);
    let mut looks = interval(LOOK_INTERVAL);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut gathering, mut is_gathering) = (pin!(sleep(Duration::ZERO)), false);
    while stream.is_usable {
        let wanted = stream.open_count().div_ceil(OPEN_PER_WAITING).max(1);
        let is_due = poll_fn(|cx| {
            if !is_gathering && wanted > 1 && queue.has(1, cx) {
                is_gathering = true;
                gathering.as_mut().reset(Instant::now() + GATHERING_MAX);
            }
            let is_due = if is_gathering {
                queue.has(wanted, cx) || gathering.as_mut().poll(cx).is_ready()
            } else {
                wanted == 1 && queue.has(1, cx)
            };
            if is_due { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::select! {
            () = stream.receive() => {}
            () = is_due => {
                is_gathering = false;
                stream.send(queue.take_all());
            }
            Some(found) = searching.join_next() => {
                if let Ok(Ok(found)) = found && is_better(&found, stream) {
                    if stream.silence() > SILENCE_MAX {
                        stream.abandon_reads();
                    }
                    return Some(found);
                }
                stream.was_unavailable = false;
                next_search = Instant::now() + pause;
                pause = (pause * 2).min(SEARCH_PAUSE_MAX);
            }
            _ = looks.tick(), if stream.open_count() > 0 || !stream.is_leader => {
                if stream.silence() > timeout + SILENCE_MAX {
                    // A node answers every request by its deadline.
                    stream.abandon("it is silent");
                } else if is_troubled(stream) {
                    (next_search, pause) = (Instant::now(), LOOK_INTERVAL);
                }
                let is_content = stream.is_leader && !is_troubled(stream);
                if !is_content && next_search <= Instant::now() && searching.is_empty() {
                    searching.spawn(search(others.clone(), if is_troubled(stream) { HURRIED } else { UNHURRIED }));
                }
            }
        }
    }
    None
}

fn is_troubled(stream: &Stream) -> bool {
    stream.was_unavailable || stream.silence() > SILENCE_MAX
}

/// A node that is frozen or cut off still counts as the leader of its term.
fn is_better(found: &Stream, used: &Stream) -> bool {
    if used.is_leader {
        found.term > used.term
    } else {
        (found.is_leader && found.term >= used.term) || is_troubled(used)
    }
}
