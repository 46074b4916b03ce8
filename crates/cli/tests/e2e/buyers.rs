//! Buyers sell from one capacity with `Add`, through Tidemark's client and by single calls, while nodes fail.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidemark_client::{Client, Code, Config, Error, pb};
use tidemark_etcd::CallError;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::gateway::{Curl, base64};
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, tidemark, within_limit};
use crate::tls::Certificates;
use crate::users::{SALES, as_root, next, watch, with_users};

const KEY: &str = "slot/tonnes";
const CAPACITY: i64 = 1_000_000_000;

fn config(cluster: &Cluster) -> Config {
    let mut config = Config::new(cluster.nodes.iter().map(|it| &it.client));
    config.timeout = TIME_LIMIT;
    config
}

fn take(amount: i64) -> pb::AddRequest {
    pb::AddRequest { key: KEY.into(), delta: -amount, ..Default::default() }
}

fn put(key: String, number: i64) -> pb::PutRequest {
    pb::PutRequest { key: key.into(), value: number.to_string().into(), ..Default::default() }
}

fn number_in(value: &[u8]) -> i64 {
    str::from_utf8(value).unwrap().parse().unwrap()
}

async fn await_at_leader(client: &Client, cluster: &Cluster) {
    let is_there = async || {
        _ = client.range(pb::RangeRequest { key: KEY.into(), ..Default::default() }).await;
        let leader = &cluster.nodes[cluster.leader().await].client;
        (client.endpoint().as_ref() == Some(leader)).then_some(()).ok_or(client.endpoint())
    };
    eventually("the client to follow the leader", is_there).await;
}

/// What a buyer was told.
#[derive(Debug)]
enum Told {
    Sold { revision: i64, left: i64 },
    SoldOut,
    NotApplied,
    Unknown,
}

struct Sale {
    amount: i64,
    /// It is `None` for an `Add` alone.
    order: Option<String>,
    began: Instant,
    ended: Instant,
    told: Told,
}

#[derive(Clone)]
enum Way {
    Stream(Client),
    Single(tidemark_etcd::Client),
}

impl Way {
    /// An order is no claim, so one that were sent twice would be sold twice.
    async fn sell(&self, amount: i64, order: Option<String>) -> Sale {
        let began = Instant::now();
        let ops = [
            Some(Op::RequestAdd(take(amount))),
            order.clone().map(|it| Op::RequestPut(put(it, amount))),
        ];
        let success =
            ops.into_iter().flatten().map(|op| pb::RequestOp { request: Some(op) }).collect();
        let txn = pb::TxnRequest { success, ..Default::default() };
        let first = |mut it: pb::TxnResponse| match it.responses.swap_remove(0).response {
            Some(Response::ResponseAdd(add)) => add,
            other => panic!("{other:?}"),
        };
        let of_single = |error: CallError| match error {
            CallError::Status(it) if it.code != Code::Unknown => Error::NotApplied(it),
            CallError::NotSent(why) => {
                Error::NotApplied(tidemark_client::Status::new(Code::Unavailable, why))
            }
            other => Error::OutcomeUnknown(other.to_string()),
        };
        let outcome = match (self, &order) {
            (Self::Stream(it), None) => it.add(take(amount)).await,
            (Self::Stream(it), Some(_)) => it.txn(txn).await.map(first),
            (Self::Single(it), None) => it.add(&take(amount)).await.map_err(of_single),
            (Self::Single(it), Some(_)) => it.txn(&txn).await.map(first).map_err(of_single),
        };
        let told = match outcome {
            Ok(add) => Told::Sold { revision: add.header.unwrap().revision, left: add.value },
            Err(error) if error.is_out_of_bounds() => Told::SoldOut,
            Err(Error::NotApplied(_)) => Told::NotApplied,
            Err(Error::OutcomeUnknown(_)) => Told::Unknown,
        };
        Sale { amount, order, began, ended: Instant::now(), told }
    }
}

/// Buyers who record all that they are told.
#[derive(Default)]
struct Buyers {
    tasks: JoinSet<()>,
    record: Arc<Mutex<Vec<Sale>>>,
    /// Their next sales are so large that they sell the capacity out.
    are_greedy: Arc<AtomicBool>,
}

impl Buyers {
    /// Each buyer stops when not even one unit is left.
    fn add(&mut self, way: &Way, count: usize) {
        for _ in 0..count {
            let (buyer, way) = (self.tasks.len(), way.clone());
            let (record, are_greedy) = (Arc::clone(&self.record), Arc::clone(&self.are_greedy));
            self.tasks.spawn(async move {
                let mut greed = CAPACITY / 100;
                for number in 0.. {
                    let amount = fastrand::i64(1..=if are_greedy.load(SeqCst) { greed } else { 9 });
                    let sale = way
                        .sell(amount, fastrand::bool().then(|| format!("order/{buyer}-{number}")))
                        .await;
                    let is_sold_out = matches!(sale.told, Told::SoldOut);
                    record.lock().unwrap().push(sale);
                    match amount {
                        1 if is_sold_out => return,
                        _ if is_sold_out => greed = amount / 2,
                        _ => tokio::time::sleep(Duration::from_millis(fastrand::u64(..20))).await,
                    }
                }
            });
        }
    }

    async fn await_sales(&self) {
        let sold = || {
            self.record
                .lock()
                .unwrap()
                .iter()
                .filter(|it| matches!(it.told, Told::Sold { .. }))
                .count()
        };
        let wanted = sold() + 300;
        eventually("more sales", async || (sold() >= wanted).then_some(()).ok_or(sold())).await;
    }

    /// Sells the rest, and checks the record against the key's history and the stored orders.
    async fn finish(self, cluster: &Cluster, opened_at: i64) -> Vec<Sale> {
        self.are_greedy.store(true, SeqCst);
        within_limit("the last sales", self.tasks.join_all()).await;
        let sales = std::mem::take(&mut *self.record.lock().unwrap());
        let node = tidemark_etcd::Client::new(&cluster.nodes[cluster.leader().await].client)
            .with_timeout(TIME_LIMIT);
        // For each revision of the key, the units that it took and left.
        let (mut history, mut left) = (BTreeMap::new(), CAPACITY);
        let mut events = watch(&node, &[KEY], opened_at + 1).await;
        while left != 0 {
            for pair in next(&mut events).await.unwrap().events.into_iter().map(|it| it.kv.unwrap())
            {
                let before = std::mem::replace(&mut left, number_in(&pair.value));
                assert!((0..before).contains(&left), "{before} became {left}");
                history.insert(pair.mod_revision, (before - left, left));
            }
        }
        let all = pb::RangeRequest {
            key: "order/".into(),
            range_end: "order0".into(),
            ..Default::default()
        };
        let orders = node.range(&all).await.unwrap().kvs;
        let orders: BTreeMap<_, _> =
            orders.iter().map(|it| (&it.key[..], it.mod_revision)).collect();
        check(&sales, history, &orders);
        sales
    }
}

fn check(sales: &[Sale], mut history: BTreeMap<i64, (i64, i64)>, orders: &BTreeMap<&[u8], i64>) {
    let (mut undecided, mut acknowledged) = (Vec::new(), Vec::new());
    for sale @ Sale { amount, order, told, .. } in sales {
        let stored = order.as_ref().and_then(|it| orders.get(it.as_bytes()));
        match (told, stored) {
            (&Told::Sold { revision, left }, _) => {
                assert_eq!(history.remove(&revision), Some((*amount, left)), "at {revision}");
                assert_eq!(stored, order.as_ref().map(|_| &revision));
                acknowledged.push((revision, left, sale));
            }
            (Told::Unknown, Some(revision)) => {
                assert_eq!(history.remove(revision).map(|it| it.0), Some(*amount));
            }
            (Told::Unknown, None) => undecided.extend(order.is_none().then_some(*amount)),
            (_, stored) => assert_eq!(stored, None, "{order:?} was told {told:?}"),
        }
    }
    for (revision, (amount, _)) in history {
        let sale = undecided.iter().position(|it| *it == amount);
        undecided.swap_remove(
            sale.unwrap_or_else(|| panic!("nobody has bought the {amount} at {revision}")),
        );
    }
    acknowledged.sort_by_key(|(revision, ..)| *revision);
    let mut latest_start = acknowledged[0].2.began;
    for (revision, _, sale) in &acknowledged {
        assert!(
            latest_start <= sale.ended,
            "the sale at {revision} ended before an earlier one began"
        );
        latest_start = latest_start.max(sale.began);
    }
    for refused in sales.iter().filter(|it| matches!(it.told, Told::SoldOut)) {
        let mut later = acknowledged.iter().filter(|(.., sale)| sale.began > refused.ended);
        assert!(
            later.all(|(_, left, sale)| left + sale.amount < refused.amount),
            "{} were left",
            refused.amount
        );
    }
}

async fn open(client: &Client) -> i64 {
    client.put(put(KEY.to_owned(), CAPACITY)).await.unwrap().header.unwrap().revision
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_capacity_is_sold_exactly_while_leaders_are_killed_and_frozen() {
    let mut cluster = Cluster::start(5, "").await;
    let (client, mut buyers) = (Client::new(config(&cluster)), Buyers::default());
    let opened_at = open(&client).await;
    buyers.add(&Way::Stream(client.clone()), 32);
    for node in &cluster.nodes {
        buyers.add(&Way::Stream(Client::new(Config::new([&node.client]))), 4);
        buyers.add(&Way::Single(tidemark_etcd::Client::new(&node.client)), 4);
    }
    for round in 0..6 {
        await_at_leader(&client, &cluster).await;
        buyers.await_sales().await;
        let leader = cluster.leader().await;
        let node = &mut cluster.nodes[leader];
        if round % 2 == 0 {
            node.kill();
        } else {
            node.freeze();
        }
        let has_left =
            async || client.endpoint().filter(|it| *it != node.client).ok_or("it has not");
        eventually("the client to leave", has_left).await;
        buyers.await_sales().await;
        if round % 2 == 0 { node.start() } else { node.thaw() }
    }
    buyers.finish(&cluster, opened_at).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_of_the_client_fails_while_its_nodes_are_restarted() {
    let mut cluster = Cluster::start(3, "").await;
    let (client, mut buyers) = (Client::new(config(&cluster)), Buyers::default());
    let opened_at = open(&client).await;
    buyers.add(&Way::Stream(client.clone()), 64);
    for _ in 0..3 {
        await_at_leader(&client, &cluster).await;
        let leader = cluster.leader().await;
        cluster.nodes[leader].stop().await;
        buyers.await_sales().await;
        cluster.nodes[leader].start();
    }
    for sale in buyers.finish(&cluster, opened_at).await {
        assert!(matches!(sale.told, Told::Sold { .. } | Told::SoldOut), "{:?}", sale.told);
    }
}

#[tokio::test]
async fn a_client_that_does_not_follow_the_leader_stays_at_its_first_node_while_that_serves() {
    let mut cluster = Cluster::start(3, "").await;
    let (follower, mut config) = (cluster.follower().await, config(&cluster));
    config.endpoints.swap(0, follower);
    config.follows_leader = false;
    let used = Some(cluster.nodes[follower].client.clone());
    // It takes another node if the first is slow to answer.
    let connect = async || {
        let client = Client::new(config.clone());
        open(&client).await;
        if client.endpoint() == used { Ok(client) } else { Err(client.endpoint()) }
    };
    let client = eventually("the first node", connect).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(client.endpoint(), used);
    cluster.nodes[follower].stop().await;
    open(&client).await;
    assert_ne!(client.endpoint(), used);
}

/// The other nodes still hear the leader, so none is elected.
#[tokio::test]
async fn the_client_turns_to_a_follower_if_only_its_own_way_to_the_leader_is_cut() {
    let cluster = Cluster::start(3, "").await;
    let [leader, follower] = [cluster.leader().await, cluster.follower().await]
        .map(|it| cluster.nodes[it].client.clone());
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = config(&cluster);
    config.endpoints = vec![proxy.local_addr().unwrap().to_string(), follower.clone()];
    let client = Client::new(config);
    // The client drops its first connection if the follower answers sooner, and dials again.
    let ((cut, is_cut), mut links) = (tokio::sync::watch::channel(false), JoinSet::new());
    let forward = async {
        loop {
            let mut near = proxy.accept().await.unwrap().0;
            let (mut far, mut is_cut) =
                (TcpStream::connect(&leader).await.unwrap(), is_cut.clone());
            links.spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_cut.changed() => std::future::pending().await,
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    };
    let is_at_leader = async || {
        _ = client.range(pb::RangeRequest { key: KEY.into(), ..Default::default() }).await;
        client.endpoint().filter(|it| *it != follower).ok_or("it is not")
    };
    tokio::select! {
        () = forward => unreachable!(),
        _ = eventually("the leader", is_at_leader) => {}
    }
    cut.send(true).unwrap();
    client.range(pb::RangeRequest { key: KEY.into(), ..Default::default() }).await.unwrap();
    assert_eq!(client.endpoint(), Some(follower));
}

/// A client that begins at the first of these nodes, whether it leads or not.
async fn staying_client(cluster: &Cluster, order: &[usize], retries: bool) -> Client {
    let mut config = Config::new(order.iter().map(|it| &cluster.nodes[*it].client));
    (config.follows_leader, config.timeout, config.retries) = (false, Duration::MAX, retries);
    // It takes another node if the first is slow to answer.
    let connect = async || {
        let client = Client::new(config.clone());
        let used = eventually("a node", async || client.endpoint().ok_or("none")).await;
        if used == config.endpoints[0] { Ok(client) } else { Err(used) }
    };
    eventually("the first node", connect).await
}

#[tokio::test]
async fn the_client_gets_past_two_nodes_that_refuse_every_call() {
    let cluster = Cluster::start(5, "").await;
    let leader = cluster.leader().await;
    let order = [1, 2, 3].map(|it| (leader + it) % 5);
    for removed in &order[..2] {
        let id = cluster.nodes[*removed].status().await.member_id;
        let (at, remove) = (&cluster.nodes[leader].client, format!("member remove {id:x}"));
        eventually("the removal", async || etcdctl(at, &remove).await).await;
        cluster.nodes[*removed].await_reason("not a member").await;
    }
    within_limit("a put", open(&staying_client(&cluster, &order, true).await)).await;
}

#[tokio::test]
async fn the_client_leaves_a_follower_that_is_cut_off_from_the_others() {
    let (cluster, network) = Cluster::start_on_links("--election-timeout 6s").await;
    let follower = cluster.follower().await;
    let order = [0, 1, 2].map(|it| (follower + it) % 3);
    let client = staying_client(&cluster, &order, false).await;
    network.change_links_from(follower, |link| link.delay = TIME_LIMIT * 2);
    network.change_links_to(follower, |link| link.delay = TIME_LIMIT * 2);
    // The follower holds this for 17 election timeouts, which is longer than the test waits.
    // The client must not need its answer to leave.
    let held = client.put(put(KEY.to_owned(), 1));
    let at = &cluster.nodes[follower].client;
    let has_left = async || client.endpoint().filter(|it| it != at).ok_or("it has not");
    tokio::select! {
        biased;
        _ = eventually("the client to leave", has_left) => {}
        outcome = held => panic!("it has waited for {outcome:?}"),
    }
    eventually("a put", async || client.put(put(KEY.to_owned(), 2)).await).await;
}

/// With this timeout the follower holds a write for longer than the test waits.
#[tokio::test]
async fn the_client_leaves_a_cut_off_follower_that_still_answers_its_serializable_reads() {
    let (cluster, network) = Cluster::start_on_links("--election-timeout 6s").await;
    let follower = cluster.follower().await;
    let client = staying_client(&cluster, &[0, 1, 2].map(|it| (follower + it) % 3), false).await;
    network.change_links_from(follower, |link| link.is_cut = true);
    network.change_links_to(follower, |link| link.is_cut = true);
    let read = pb::RangeRequest { key: KEY.into(), serializable: true, ..Default::default() };
    let read_until_it_has_left = async {
        while client.endpoint().as_ref() == Some(&cluster.nodes[follower].client) {
            _ = client.range(read.clone()).await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        biased;
        outcome = client.put(put(KEY.to_owned(), 1)) => panic!("it has waited for {outcome:?}"),
        () = within_limit("the client to leave", read_until_it_has_left) => {}
    }
}

#[test]
fn the_record_of_a_repeated_lost_or_disowned_sale_fails_the_check() {
    let start = Instant::now();
    let sale = |second, order: Option<&str>, told| {
        let began = start + Duration::from_secs(second);
        Sale { amount: 2, order: order.map(Into::into), began, ended: began, told }
    };
    let passes = |second: Sale, changes: &[i64], order_at: Option<i64>| {
        let sales = [sale(1, None, Told::Sold { revision: 5, left: 8 }), second];
        let history = changes.iter().map(|&revision| (revision, (2, 18 - 2 * revision))).collect();
        let orders = order_at.map(|revision| (&b"o"[..], revision)).into_iter().collect();
        std::panic::catch_unwind(|| check(&sales, history, &orders)).is_ok()
    };
    let sold = || Told::Sold { revision: 6, left: 6 };
    assert!(passes(sale(2, Some("o"), sold()), &[5, 6], Some(6)));
    assert!(passes(sale(2, None, Told::Unknown), &[5, 6], None));
    assert!(!passes(sale(2, None, sold()), &[5, 6, 7], None), "it was sold twice");
    assert!(!passes(sale(2, None, sold()), &[5], None), "it was lost");
    assert!(!passes(sale(0, None, sold()), &[5, 6], None), "it overtook a later sale");
    assert!(!passes(sale(2, None, Told::NotApplied), &[5, 6], None), "it was applied");
    assert!(!passes(sale(2, Some("o"), Told::Unknown), &[5], Some(6)), "its order took nothing");
    assert!(!passes(sale(0, None, Told::SoldOut), &[5], None), "enough were left");
}

#[tokio::test]
async fn the_client_has_its_users_rights_and_logs_in_again_when_its_token_ends() {
    let cluster = with_users(3).await;
    let as_user = |login: &str| {
        let mut config = config(&cluster);
        config.login = login.parse().ok();
        Client::new(config)
    };
    let refusal =
        |error| if let Error::NotApplied(it) = error { it.message } else { panic!("{error}") };
    let client = as_user(SALES);
    open(&client).await;
    assert_says(
        &refusal(client.put(put("fare".to_owned(), 1)).await.unwrap_err()),
        "permission denied",
    );
    assert_says(&refusal(as_user("").add(take(1)).await.unwrap_err()), "user name is empty");
    assert_says(
        &refusal(as_user("sales:wrong").add(take(1)).await.unwrap_err()),
        "authentication failed",
    );
    let node = &cluster.nodes[0];
    for arguments in
        ["user delete sales", &format!("user add {SALES}"), "user grant-role sales seller"]
    {
        as_root(node, arguments).await;
    }
    assert_eq!(client.add(take(1)).await.unwrap().value, CAPACITY - 1);
    as_root(node, "user revoke-role sales seller").await;
    assert_says(&refusal(client.add(take(1)).await.unwrap_err()), "permission denied");
}

/// Its certificate is that of a user who may do more.
#[tokio::test]
async fn the_client_acts_as_the_user_of_its_password_once_users_are_turned_on() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &certificates.for_clients());
    let operator = certificates.as_client("operator");
    cluster.start_new(&operator).await;
    let mut config = config(&cluster);
    (config.tls, config.login) = (Some(certificates.dialler("reports")), SALES.parse().ok());
    let client = Client::new(config);
    open(&client).await;
    let lines = [
        "role add root",
        "user add root:secret",
        "user grant-role root root",
        "user add reports:secret",
        "user grant-role reports root",
        &format!("user add {SALES}"),
        "role add seller",
        "role grant-permission seller readwrite slot/ --prefix",
        "user grant-role sales seller",
        "auth enable",
    ];
    let at = format!("https://{}", cluster.nodes[0].client);
    for line in lines {
        etcdctl(&at, &format!("{operator} {line}")).await.unwrap();
    }
    let denial = client.put(put("fare".to_owned(), 1)).await.unwrap_err();
    assert_says(&denial.to_string(), "permission denied");
    open(&client).await;
}

#[tokio::test]
async fn the_client_speaks_tls_and_says_why_it_cannot_connect() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &certificates.for_clients());
    cluster.start_new(&certificates.as_client("operator")).await;
    let mut config = config(&cluster);
    config.tls = Some(certificates.dialler("client"));
    open(&Client::new(config.clone())).await;
    (config.tls, config.timeout) = (None, Duration::from_secs(1));
    let Err(Error::NotApplied(why)) = Client::new(config).add(take(1)).await else {
        panic!("it may have been sent")
    };
    assert_eq!(why.code, Code::Unavailable);
}

#[tokio::test]
async fn add_is_served_as_json_and_a_misspelt_bound_is_refused() {
    let cluster = Cluster::start(1, "").await;
    let (at, key) = (&cluster.nodes[0].client, base64("hold"));
    etcdctl(at, "put hold 100").await.unwrap();
    let curl = Curl::new(at, "");
    assert_eq!(curl.call("kv/add", json!({"key": key, "delta": -30})).await["value"], "70");
    let txn = |add: Value| json!({"success": [{"request_put": {"key": base64("order")}}, {"request_add": add}]});
    for (add, words) in [
        (json!({"key": key, "delta": -71}), "out of bounds"),
        (json!({"key": key, "delta": 1, "max": 0}), "out of bounds"),
        (json!({"key": key, "delta": 31, "maximum": 100}), "maximum"),
        (json!({"key": key}), "a delta other than 0"),
    ] {
        for (status, reply) in
            [curl.post("kv/add", &add).await, curl.post("kv/txn", &txn(add)).await]
        {
            assert_eq!(status, 400);
            assert_says(&reply.to_string(), words);
        }
    }
    assert_eq!(etcdctl(at, "get order").await.unwrap(), "");
    let sold = curl.call("kv/txn", txn(json!({"key": key, "delta": "-69"}))).await;
    assert_eq!(sold["responses"][1]["response_add"]["value"], "1");
}

#[tokio::test]
async fn bench_sells_a_capacity_out_by_single_calls_and_through_the_stream() {
    let cluster = Cluster::start(3, "").await;
    for way in ["", "--stream", "--stream --follow-leader"] {
        let load = "--rate 500 --seconds 2 --scans 0.2 --mix sales=4,claims,new,hot --capacity 100 --timeout-ms 60000";
        let report =
            tidemark(&format!("bench --endpoints {} {load} {way} --json", cluster.endpoints()))
                .await;
        let report: Value = serde_json::from_str(&report.unwrap()).unwrap();
        assert!(report["lost_claims"].as_u64() > Some(300), "{report}");
    }
}

#[tokio::test]
async fn an_add_that_comes_before_init_is_told_to_try_again() {
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    cluster.nodes[0].start();
    cluster.nodes[0].await_reason("tidemark init").await;
    let mut config = config(&cluster);
    config.retries = false;
    let refusal = Client::new(config).add(take(1)).await.unwrap_err();
    assert!(matches!(&refusal, Error::NotApplied(it) if it.code == Code::Unavailable), "{refusal}");
    assert_says(&refusal.to_string(), "has yet to find its cluster");
}
