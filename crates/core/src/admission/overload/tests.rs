//! The limit in front of models of a cluster.

use std::collections::VecDeque;

use super::*;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Whether a write is admitted or may wait, beside so many units, of which its connection has `own`.
fn admits(limit: &mut WriteLimit, now: u64, open: usize, own: usize) -> bool {
    limit.set_clock(millis(now));
    limit.note_arrival();
    !limit.is_shedding() || limit.room(open).unwrap().admits(own)
}

fn succeed(limit: &mut WriteLimit, start: Start, now: u64, units: usize) {
    limit.set_clock(millis(now));
    limit.note_success(Success { arrived_at: start.at, start, units });
}

fn tick(limit: &mut WriteLimit, now: u64, open_units: usize) {
    limit.set_clock(millis(now));
    limit.tick(open_units, false);
}

/// A node whose writes are served in turn, and then travel for a fixed time. It counts milliseconds.
struct Node {
    limit: WriteLimit,
    now: u64,
    /// How each open write began, when it will finish, and when it arrived.
    open: VecDeque<(Start, f64, u64)>,
    /// When each write arrived that waits for room. Without a line, none waits.
    line: Option<VecDeque<u64>>,
    busy_until: f64,
    per_millisecond: f64,
    travel: f64,
}

#[derive(Debug, Default)]
struct Outcome {
    served: usize,
    refused: usize,
    slowest: u64,
    served_by_node: [usize; 5],
}

impl Node {
    /// It can serve so many writes in a millisecond, and has been idle but for one write.
    fn new(per_millisecond: f64, travel: f64) -> Self {
        let (limit, open) = (WriteLimit::new(), VecDeque::new());
        let mut node =
            Self { limit, now: 0, open, line: None, busy_until: 0.0, per_millisecond, travel };
        node.offer(1, 1);
        node.offer(0, 999);
        node
    }

    fn route(&mut self, arrived: u64) {
        self.busy_until = self.busy_until.max(self.now as f64) + 1.0 / self.per_millisecond;
        let start = self.limit.start(self.open.len());
        self.open.push_back((start, self.busy_until + self.travel, arrived));
    }

    fn route_line(&mut self) {
        while self.limit.room(self.open.len()).is_none_or(|room| room.admits(1))
            && let Some(arrived) = self.line.as_mut().and_then(VecDeque::pop_front)
        {
            self.route(arrived);
        }
    }

    fn offer(&mut self, per_millisecond: usize, milliseconds: u64) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..milliseconds {
            self.now += 1;
            let now = self.now;
            while let Some((start, _, arrived)) = self.open.pop_front_if(|it| it.1 <= now as f64) {
                self.limit.set_clock(millis(now));
                self.limit.note_success(Success { arrived_at: millis(arrived), start, units: 1 });
                self.limit.set_committed(self.limit.committed + 1);
                outcome.served += 1;
                outcome.slowest = outcome.slowest.max(now - start.at.as_millis() as u64);
            }
            self.route_line();
            for _ in 0..per_millisecond {
                if !admits(&mut self.limit, now, self.open.len(), 1) {
                    outcome.refused += 1;
                } else if let Some(line) = &mut self.line {
                    line.push_back(now);
                    self.route_line();
                } else {
                    self.route(now);
                }
            }
            if now.is_multiple_of(25) {
                tick(&mut self.limit, now, self.open.len());
            }
        }
        outcome
    }
}

#[test]
fn at_twice_the_capacity_writes_stay_quick_and_the_throughput_holds() {
    for capacity in [1, 8, 40] {
        let mut node = Node::new(capacity as f64, 2.0);
        node.offer(2 * capacity, 3000);
        let outcome = node.offer(2 * capacity, 10_000);
        assert!(outcome.slowest < 25 && outcome.served > capacity * 9500, "{outcome:?}");
        node.offer(capacity / 2, 1000);
        assert_eq!(node.limit.room(0), None);
    }
}

#[test]
fn bursts_stalls_and_a_slower_disk_refuse_nothing() {
    let mut node = Node::new(16.0, 2.0);
    for _ in 0..5 {
        assert_eq!(node.offer(24, 100).refused + node.offer(8, 900).refused, 0);
    }
    node.busy_until += 200.0;
    assert_eq!(node.offer(8, 2000).refused, 0);
    node.travel = 100.0;
    assert_eq!(node.offer(8, 5000).refused, 0);
}

#[test]
fn the_writes_that_waited_in_the_sockets_during_a_pause_are_no_surge() {
    let mut node = Node::new(16.0, 2.0);
    assert_eq!(node.offer(8, 3020).refused, 0);
    // The overdue tick comes before the first write has been read from a socket.
    node.now += 1000;
    tick(&mut node.limit, node.now, node.open.len());
    let refused = node.offer(8 + 20, 400).refused + node.offer(8, 2000).refused;
    assert!(refused == 0, "{refused} writes were refused");
}

#[test]
fn an_overload_ends_although_the_disk_stalls_for_a_moment_now_and_then() {
    let mut node = Node::new(16.0, 2.0);
    node.offer(32, 4000);
    let mut refused = 0;
    for _ in 0..10 {
        node.busy_until += 15.0;
        refused = node.offer(8, 500).refused;
    }
    assert_eq!((refused, node.limit.room(0)), (0, None));
}

#[test]
fn a_much_longer_round_trip_is_learnt_and_then_refuses_nothing() {
    let mut node = Node::new(16.0, 2.0);
    node.travel = 400.0;
    node.offer(1, 30_000);
    assert_eq!(node.offer(1, 5000).refused, 0);
}

/// Some nodes in front of one leader, which serves their writes in batches. It counts milliseconds.
struct Cluster {
    limits: Vec<WriteLimit>,
    /// The units that each node has open.
    open_units: Vec<usize>,
    now: u64,
    tick: u64,
    rng: fastrand::Rng,
    /// The units of each write.
    units: usize,
    /// A batch takes this long, and so much more for each write.
    batch_time: f64,
    write_time: f64,
    batch_writes_max: usize,
    /// The leader stands still for the first so many milliseconds of every so many.
    pause: (u64, u64),
    /// This share of the writes is answered at once, like a claim of a slot that is taken.
    quick_share: f64,
    /// Each write's node, and how it began.
    queue: VecDeque<(usize, Start)>,
    /// How many writes at the front of the queue are in the batch, and how long that still takes.
    batch: (usize, f64),
}

impl Cluster {
    fn new(nodes: usize, batch_time: f64, write_time: f64) -> Self {
        Self {
            limits: (0..nodes).map(|_| WriteLimit::new()).collect(),
            open_units: vec![0; nodes],
            now: 0,
            tick: 25,
            rng: fastrand::Rng::with_seed(1),
            units: 1,
            batch_time,
            write_time,
            batch_writes_max: usize::MAX,
            pause: (0, 1),
            quick_share: 0.0,
            queue: VecDeque::new(),
            batch: (0, 0.0),
        }
    }

    fn offer(&mut self, per_second: u64, milliseconds: u64) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..milliseconds {
            self.now += 1;
            if self.now % self.pause.1 >= self.pause.0 {
                self.serve(&mut outcome);
            }
            for _ in (self.now - 1) * per_second / 1000..self.now * per_second / 1000 {
                outcome.refused += usize::from(!self.arrive());
            }
            if self.now.is_multiple_of(self.tick) {
                for (node, limit) in self.limits.iter_mut().enumerate() {
                    tick(limit, self.now, self.open_units[node]);
                }
            }
        }
        outcome
    }

    fn serve(&mut self, outcome: &mut Outcome) {
        self.batch.1 -= 1.0;
        if self.batch.1 > 0.0 {
            return;
        }
        self.limits.iter_mut().for_each(|it| it.set_committed(it.committed + self.batch.0 as u64));
        for (node, start) in self.queue.drain(..self.batch.0) {
            let latency = self.now - start.at.as_millis() as u64;
            succeed(&mut self.limits[node], start, self.now, self.units);
            outcome.served_by_node[node] += 1;
            self.open_units[node] -= self.units;
            outcome.served += 1;
            outcome.slowest = outcome.slowest.max(latency);
        }
        let writes = self.queue.len().min(self.batch_writes_max);
        let time = self.batch_time + self.write_time * writes as f64;
        self.batch = (writes, if writes == 0 { 0.0 } else { time });
    }

    fn arrive(&mut self) -> bool {
        let node = self.rng.usize(..self.limits.len());
        let open = self.open_units[node];
        if !admits(&mut self.limits[node], self.now, open, 0) {
            return false;
        }
        let start = self.limits[node].start(open);
        if self.rng.f64() < self.quick_share {
            succeed(&mut self.limits[node], start, self.now, self.units);
        } else {
            self.queue.push_back((node, start));
            self.open_units[node] += self.units;
        }
        true
    }

    /// A load that is served before a stall of 6 s must be served again soon after it.
    fn assert_recovers(mut self, per_second: u64) {
        assert_eq!(self.offer(per_second, 10_000).refused, 0, "the load is too much");
        let pause = std::mem::replace(&mut self.pause, (1, 1));
        let quick_share = std::mem::take(&mut self.quick_share);
        assert!(self.offer(per_second, 6000).refused > 0);
        (self.pause, self.quick_share) = (pause, quick_share);
        self.offer(per_second, 6000);
        assert_eq!(self.offer(per_second, 10_000).refused, 0, "at {per_second} writes/s");
        assert!(self.limits.iter().all(|limit| limit.room(0).is_none()));
    }
}

#[test]
fn an_overload_ends_although_the_leader_often_stands_still() {
    for pause in [(40, 100), (90, 100), (150, 200), (200, 700)] {
        Cluster { pause, ..Cluster::new(3, 1.0, 0.01) }.assert_recovers(3000);
    }
}

#[test]
fn an_overload_ends_on_slow_disks_although_some_writes_take_no_time() {
    for quick_share in [0.0, 0.001, 0.01, 0.3] {
        let mut cluster = Cluster { quick_share, ..Cluster::new(1, 40.0, 0.01) };
        let start = cluster.limits[0].start(0);
        succeed(&mut cluster.limits[0], start, 0, 1);
        cluster.offer(0, 100);
        cluster.assert_recovers(500);
    }
}

#[test]
fn an_overload_ends_although_the_load_needs_batches_that_take_long() {
    for (batch_time, write_time, per_second) in [(2.0, 0.1, 9000), (20.0, 0.5, 1600)] {
        let mut cluster = Cluster::new(3, batch_time, write_time);
        cluster.offer(30, 2000);
        cluster.assert_recovers(per_second);
    }
}

#[test]
fn an_overload_ends_although_the_disks_have_become_slower_meanwhile() {
    for batch_time in [10.0, 50.0, 150.0] {
        let mut cluster = Cluster::new(3, 2.0, 0.001);
        cluster.offer(6000, 2000);
        cluster.pause = (1, 1);
        assert!(cluster.offer(6000, 6000).refused > 0);
        (cluster.pause, cluster.batch_time) = ((0, 1), batch_time);
        cluster.offer(6000, 10_000);
        assert_eq!(cluster.offer(6000, 10_000).refused, 0, "at {batch_time} ms");
    }
}

/// A write waits for the batch before its own too, so it takes up to twice `batch_time`.
#[test]
fn an_overload_ends_although_every_write_takes_a_second() {
    for batch_time in [400.0, 700.0, 1200.0] {
        for per_second in [60, 600] {
            let mut cluster = Cluster::new(3, 2.0, 0.001);
            cluster.offer(per_second, 2000);
            cluster.pause = (1, 1);
            assert!(cluster.offer(per_second, 6000).refused > 0);
            (cluster.pause, cluster.batch_time) = ((0, 1), batch_time);
            cluster.offer(per_second, 50_000);
            let refused = cluster.offer(per_second, 20_000).refused;
            assert_eq!(refused, 0, "{per_second} writes/s at {batch_time} ms");
        }
    }
}

#[test]
fn an_overload_ends_within_a_minute_although_every_fsync_takes_a_second() {
    let mut cluster = Cluster::new(3, 2.0, 0.001);
    cluster.offer(600, 2000);
    cluster.batch_time = 2000.0;
    cluster.offer(600, 60_000);
    assert_eq!(cluster.offer(600, 10_000).refused, 0, "still refused after a minute");
}

#[test]
fn an_overload_ends_although_the_disks_become_very_slow_while_it_lasts() {
    for nodes in [1, 3, 5] {
        let mut cluster = Cluster { units: 3, ..Cluster::new(nodes, 2.0, 5.0) };
        assert!(cluster.offer(400, 15_000).refused > 0);
        (cluster.batch_time, cluster.write_time) = (700.0, 0.001);
        cluster.offer(400, 60_000);
        assert_eq!(cluster.offer(400, 10_000).refused, 0, "{nodes} nodes");
    }
}

/// The others go on with their whole load, so the cluster is never quiet.
#[test]
fn an_overload_of_one_node_ends_although_every_write_takes_a_second() {
    let mut cluster = Cluster::new(3, 700.0, 0.001);
    cluster.offer(600, 60_000);
    cluster.limits[0].usual = Usual { confirmed_at: millis(cluster.now), ..Usual::default() };
    cluster.limits[0].limit = Some(Limit::new(UNITS_MIN, millis(cluster.now)));
    assert!(cluster.offer(600, 40_000).refused > 0);
    assert_eq!(cluster.offer(600, 10_000).refused, 0);
}

/// Such a disk syncs its whole queue at once, so the commit index moves in steps there too.
#[test]
fn an_overload_of_a_disk_with_little_bandwidth_is_shed() {
    for per_second in [260, 400] {
        let mut cluster = Cluster { units: 3, ..Cluster::new(3, 2.0, 5.0) };
        cluster.offer(per_second, 15_000);
        let outcome = cluster.offer(per_second, 120_000);
        assert!(outcome.slowest < 2000 && outcome.served > 20_000, "{outcome:?}");
    }
}

#[test]
fn one_stall_in_an_overload_does_not_pass_for_a_slow_disk() {
    let mut node = Node::new(8.0, 2.0);
    node.offer(16, 4000);
    node.busy_until += 2500.0;
    node.offer(16, 5000);
    let outcome = node.offer(16, 5000);
    assert!(outcome.slowest < 50, "{outcome:?}");
}

#[test]
fn an_overload_ends_with_large_writes() {
    for units in [17, 257] {
        Cluster { units, ..Cluster::new(3, 40.0, 1.0) }.assert_recovers(300);
    }
}

/// Each node takes the others' writes for a part of its round trip. They must not outbid each other
/// until the writes time out.
#[test]
fn nodes_that_share_a_narrow_link_keep_it_busy_and_their_writes_within_three_seconds() {
    for (units, write_time, tick) in [(2, 8.0, 25), (2, 8.0, 83), (17, 130.0, 25), (17, 130.0, 83)]
    {
        let cluster = Cluster::new(3, 0.0, write_time);
        let mut cluster = Cluster { units, tick, batch_writes_max: 1, ..cluster };
        let capacity = (1000.0 / write_time) as u64;
        cluster.offer(3 * capacity, 20_000);
        let outcome = cluster.offer(3 * capacity, 120_000);
        assert!(outcome.slowest < 3000 && outcome.served as u64 > 110 * capacity, "{outcome:?}");
    }
}

#[test]
fn an_overloaded_node_refuses_nothing_through_a_change_of_leader() {
    for leaders in [[None, Some(Term(1))], [Some(Term(1)); 2]] {
        let mut node = Node::new(1.0, 2.0);
        assert!(node.offer(2, 4000).refused > 0);
        node.busy_until += 1000.0;
        for leader in leaders {
            node.limit.set_leader(leader);
            assert_eq!(node.offer(1, 1000).refused, 0, "{leaders:?}");
        }
    }
}

#[test]
fn the_limit_outlasts_a_change_of_leader_and_a_successor_that_is_no_better_is_shed_too() {
    let mut node = Node::new(1.0, 2.0);
    node.offer(2, 4000);
    node.limit.set_leader(None);
    node.limit.set_leader(Some(Term(1)));
    assert!(!node.limit.is_shedding() && node.limit.room(0).is_some_and(|it| it.units < 25));
    // The successor may be better, so the writes queue until they have shown that it is not.
    assert!(node.offer(2, 1500).slowest < 600);
    assert!(node.offer(2, 4000).slowest < 25);
}

/// The writes that are not refused meanwhile wait at their own node, where they jam no link.
#[test]
fn after_a_hand_over_in_an_overload_no_write_ever_queues_for_long_at_the_successor() {
    let mut node = Node::new(1.0, 2.0);
    node.offer(2, 4000);
    node.line = Some(VecDeque::new());
    node.limit.set_leader(None);
    node.limit.set_leader(Some(Term(1)));
    let outcome = node.offer(2, 5500);
    assert!(outcome.slowest < 25 && outcome.served > 5200, "{outcome:?}");
    assert!(node.line.is_some_and(|line| line.is_empty()), "writes still wait");
}

/// The nodes begin with different ideas of the usual latency.
#[test]
fn five_nodes_shed_early_and_evenly_and_their_writes_stay_quick_for_minutes() {
    for (batch_time, capacity, times) in [(1.0, 20_000_u32, 3), (1.0, 5000, 10), (3.0, 20_000, 2)] {
        let cluster = Cluster::new(5, 0.0, 1000.0 / f64::from(capacity));
        let batch_writes_max = batch_time as usize * capacity as usize / 1000;
        let mut cluster = Cluster { batch_writes_max, ..cluster };
        cluster.offer(1000, 1000);
        cluster.limits[0].usual.samples = [Some(millis(30)); 3];
        let offered = u64::from(times * capacity);
        assert!(cluster.offer(offered, 300).refused > 0, "it is slow to shed");
        cluster.offer(offered, 6000);
        let outcome = cluster.offer(offered, 120_000);
        let least = outcome.served_by_node.into_iter().min().unwrap();
        assert!(outcome.served > 115 * capacity as usize, "{outcome:?}");
        assert!(outcome.slowest < 50 && least > outcome.served / 8, "{outcome:?}");
    }
}

#[test]
fn a_slight_overload_is_shed_before_writes_take_a_second() {
    let mut cluster = Cluster { batch_writes_max: 20, ..Cluster::new(5, 0.0, 0.05) };
    cluster.offer(1000, 1000);
    let outcome = cluster.offer(20_400, 120_000);
    assert!(outcome.slowest < 1000 && outcome.served > 119 * 20_000, "{outcome:?}");
}

#[test]
fn a_write_that_does_not_end_holds_up_a_probe_only_briefly() {
    let mut node = Node::new(16.0, 2.0);
    node.offer(48, 2000);
    node.limit.set_committed(node.limit.committed + (1 << 20));
    assert!(!admits(&mut node.limit, node.now, 1, 0));
    tick(&mut node.limit, node.now + 200, 1);
    assert!(admits(&mut node.limit, node.now + 200, 1, 0));
}

#[test]
fn a_limit_does_not_outlast_its_load() {
    let mut node = Node::new(16.0, 2.0);
    assert!(node.offer(48, 2000).refused > 0);
    node.offer(0, 1000);
    assert_eq!(node.offer(48, 100).refused, 0);
}
