//! The caller chooses whether a page counts the keys beyond it.

use tidemark_bench::attack;
use tidemark_etcd::{Client, pb};

use crate::cluster::Cluster;
use crate::program::{TIME_LIMIT, assert_says};

const COUNT: i64 = 1000;
const KEYS: usize = COUNT as usize;
const SKIP: &[(&str, &str)] = &[("tidemark-range-count", "skip")];
const EXACT: &[(&str, &str)] = &[("tidemark-range-count", "exact")];

async fn filled_cluster() -> (Cluster, Client) {
    let cluster = Cluster::start(3, "--durability relaxed").await;
    let follower = &cluster.nodes[cluster.follower().await];
    let client = Client::new(&follower.client).with_timeout(TIME_LIMIT);
    attack::put_many_keys(&client, KEYS).await.unwrap();
    (cluster, client)
}

fn page_from(key: &[u8]) -> pb::RangeRequest {
    let (key, range_end) = (key.to_vec().into(), "\0".into());
    pb::RangeRequest { key, range_end, limit: 90, ..Default::default() }
}

async fn count_on_first_page(client: &Client) -> i64 {
    client.range(&page_from(b"\0")).await.unwrap().count
}

#[tokio::test]
async fn a_caller_that_skips_the_count_still_gets_every_key_once() {
    let (_cluster, client) = filled_cluster().await;
    let all = client.range(&pb::RangeRequest { limit: 0, ..page_from(b"\0") }).await.unwrap();
    assert_eq!((all.kvs.len(), count_on_first_page(&client).await), (KEYS, COUNT));

    let (pager, mut seen, mut from) = (client.with_metadata(SKIP), Vec::new(), vec![0]);
    loop {
        let page = pager.range(&page_from(&from)).await.unwrap();
        assert_eq!(page.count, if page.more { -1 } else { i64::try_from(page.kvs.len()).unwrap() });
        from = [&page.kvs.last().unwrap().key[..], b"\0"].concat();
        seen.extend(page.kvs);
        if !page.more {
            break;
        }
    }
    assert_eq!(seen, all.kvs);

    let mistaken = client.with_metadata(&[("tidemark-range-count", "none")]);
    let refusal = mistaken.range(&page_from(b"\0")).await.unwrap_err();
    assert_says(&refusal.to_string(), "must be `exact` or `skip`");
}

#[tokio::test]
async fn a_caller_that_asks_for_the_count_gets_it() {
    let (_cluster, client) = filled_cluster().await;
    assert_eq!(count_on_first_page(&client.with_metadata(SKIP)).await, -1);
    assert_eq!(count_on_first_page(&client.with_metadata(EXACT)).await, COUNT);
    let count_only = pb::RangeRequest { count_only: true, ..page_from(b"\0") };
    assert_eq!(client.with_metadata(SKIP).range(&count_only).await.unwrap().count, COUNT);
}
