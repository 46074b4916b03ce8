//! Picks the node, and decides when a message is sent. If it is wrong, calls are slower, but none is repeated.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidemark_etcd::{CallError, Client as Node, Code};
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
/// A node that holds a write for so long counts as silent, whatever else it answers.
const WRITE_DELAY_MAX: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between two searches for a better node doubles up to this.
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(5);
/// How long a search waits for a leader once another node has answered, without and with a stream in use.
const HURRIED: Duration = Duration::from_millis(20);
const UNHURRIED: Duration = Duration::from_millis(500);
/// A node that has no leader refuses a stream with this metadata.
const NEEDS_LEADER: &[(&str, &str)] = &[("hasleader", "true")];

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
            None => connect(&nodes, &queue, config.follows_leader).await,
        };
        queue.set_route(Ok(stream.node.address().to_owned()));
        better = serve(&mut stream, &nodes, &queue, &config).await;
        if better.is_none() {
            queue.set_route(Err(format!("the stream to {} has ended", stream.node.address())));
        }
        tokio::spawn(stream.finish(config.timeout));
    }
}

/// Tries until some node answers. Calls need not wait out a refusal that will last, such as that of a password.
async fn connect(nodes: &[Node], queue: &Queue, follows_leader: bool) -> Stream {
    let mut pause = HURRIED;
    loop {
        let error = match search(
            nodes.to_vec(),
            if follows_leader { HURRIED } else { UNHURRIED },
            follows_leader,
            false,
        )
        .await
        {
            Ok(stream) => return stream,
            Err(error) => error,
        };
        queue.set_route(Err(error.to_string()));
        if let CallError::Status(status) = &error
            && !is_passing(status)
        {
            // The login's own outcome may be unknown, but that of these attempts is not.
            let failed =
                if status.code == Code::Unknown { Failed::Untaken } else { Failed::Refused };
            for attempt in queue.take_all() {
                let _ = attempt.outcome.send(Err(failed(status.clone())));
            }
            // An idle client tries no password again.
            poll_fn(|cx| if queue.has(1, cx) { Poll::Ready(()) } else { Poll::Pending }).await;
        }
        sleep(pause).await;
        pause = (pause * 2).min(UNHURRIED);
    }
}

/// Opens a stream to each node. Returns that of a leader or of the first node, as `follows_leader` says, or else
/// that of the earliest node which has answered. With `needs_leader`, it passes over the nodes that have none.
async fn search(
    nodes: Vec<Node>,
    patience: Duration,
    follows_leader: bool,
    needs_leader: bool,
) -> Result<Stream, CallError> {
    let open = async move |node: Node| {
        // The stream that is used lacks this metadata, so that its calls wait out an election.
        if needs_leader {
            Stream::open(node.with_metadata(NEEDS_LEADER)).await?;
        }
        Stream::open(node).await
    };
    let open = |(place, node)| async move { (place, open(node).await) };
    let mut opening: JoinSet<_> = nodes.into_iter().enumerate().map(open).collect();
    let (mut found, mut error) = (Vec::new(), None);
    let mut deadline = Instant::now() + Duration::from_hours(24);
    while let Ok(Some(Ok((place, outcome)))) = timeout_at(deadline, opening.join_next()).await {
        match outcome {
            Ok(stream) if (if follows_leader { stream.is_leader } else { place == 0 }) => {
                return Ok(stream);
            }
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
    config: &Config,
) -> Option<Stream> {
    let mut scout = Scout::new(stream, nodes, config.follows_leader);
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
            Some(found) = scout.searching.join_next() => {
                if let Some(better) = scout.judge(found.ok().and_then(Result::ok), stream) {
                    return Some(better);
                }
            }
            _ = looks.tick(), if stream.open_count() > 0 || scout.wants_leader(stream) => {
                // A node answers every request by its deadline.
                if stream.silence() > config.timeout + SILENCE_MAX {
                    stream.abandon("it is silent");
                }
                scout.look(stream);
            }
        }
    }
    None
}

fn is_silent(stream: &Stream) -> bool {
    stream.silence() > SILENCE_MAX || stream.write_delay() > WRITE_DELAY_MAX
}

/// Looks for a better node than the one in use.
///
/// Silence alone is no reason to leave. A scan of a second would otherwise be begun at one node after another, and
/// never be finished. So a silent node is *pinged*, by opening another stream to it.
struct Scout {
    /// They begin after the node in use, so that two bad nodes cannot keep a client between them.
    others: Vec<Node>,
    follows_leader: bool,
    searching: JoinSet<Result<Stream, CallError>>,
    searched_at: Option<Instant>,
    pause: Duration,
    pinging: JoinSet<Ping>,
    /// The worst of the present silence.
    ping: Ping,
    /// Whether the node in use had said "unavailable" by the end of the last search.
    was_unavailable: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ping {
    Answered,
    /// The node holds each write until its deadline, although the others may be serving.
    Leaderless,
    Missed,
}

impl Scout {
    fn new(used: &Stream, nodes: &[Node], follows_leader: bool) -> Self {
        let is_other = |it: &&Node| it.address() != used.node.address();
        let (before, rest) = nodes.split_at(nodes.iter().take_while(is_other).count());
        Self {
            others: rest.iter().chain(before).filter(is_other).cloned().collect(),
            follows_leader,
            searching: JoinSet::new(),
            searched_at: None,
            pause: LOOK_INTERVAL,
            pinging: JoinSet::new(),
            ping: Ping::Answered,
            was_unavailable: false,
        }
    }

    fn wants_leader(&self, used: &Stream) -> bool {
        self.follows_leader && !used.is_leader
    }

    /// Begins a search, if one is due.
    fn look(&mut self, used: &Stream) {
        let is_silent = is_silent(used);
        let ping = self.pinging.try_join_next().and_then(Result::ok).unwrap_or(Ping::Answered);
        self.ping = if is_silent { self.ping.max(ping) } else { Ping::Answered };
        let is_troubled = is_silent || used.was_unavailable;
        let pause = self.pause.min(if is_troubled { SILENCE_MAX } else { SEARCH_PAUSE_MAX });
        let is_due =
            self.searching.is_empty() && self.searched_at.is_none_or(|at| at.elapsed() >= pause);
        if !is_due || !(is_troubled || self.wants_leader(used)) {
            return;
        }
        self.searching.spawn(search(
            self.others.clone(),
            if is_troubled { HURRIED } else { UNHURRIED },
            self.follows_leader,
            self.ping != Ping::Missed,
        ));
        if is_silent && self.pinging.is_empty() {
            let node = used.node.with_timeout(PING_TIMEOUT).with_metadata(NEEDS_LEADER);
            self.pinging.spawn(async {
                match Stream::open(node).await {
                    Err(CallError::NoAnswer(_) | CallError::NotSent(_)) => Ping::Missed,
                    Err(CallError::Status(it)) if it.code == Code::Unavailable => Ping::Leaderless,
                    _ => Ping::Answered,
                }
            });
        }
    }

    /// Takes the result of a search, and returns it if it is better. A node that is frozen or cut off still counts as
    /// the leader of its term. So does that of a cluster which has ended, in an earlier release, and it says "unavailable" for ever.
    fn judge(&mut self, found: Option<Stream>, used: &mut Stream) -> Option<Stream> {
        (self.searched_at, self.pause) =
            (Some(Instant::now()), (self.pause * 2).min(SEARCH_PAUSE_MAX));
        let was_unavailable = std::mem::take(&mut used.was_unavailable);
        let has_lasted = std::mem::replace(&mut self.was_unavailable, was_unavailable);
        let found = found?;
        if is_silent(used) && (self.ping != Ping::Answered || found.term > used.term) {
            used.abandon_reads();
            return Some(found);
        }
        let leads = found.is_leader && found.term >= used.term + u64::from(used.is_leader);
        ((leads && self.follows_leader) || (was_unavailable && (has_lasted || !used.is_leader)))
            .then_some(found)
    }
}
