//! A page is a range that may leave its keys uncounted.

use tidemark_etcd::pb::{RangeRequest, RangeResponse};

use crate::testing::{Requests, Serial, everything, put};
use crate::{
    Cost, Meter, NOT_COUNTED, Refusal, Request, Response, View, read, read_within, revision,
};

#[test]
fn a_page_differs_from_a_range_only_in_a_count_that_it_marks_as_missing() {
    let mut uncounted = 0;
    for seed in 0..50 {
        let (mut model, mut requests) = (Serial::default(), Requests::new(seed));
        for _ in 0..400 {
            let request = requests.next(revision(model.state.applied().index));
            let expected = model.run(&request);
            let (Request::Range(range), Ok(Response::Range(mut expected))) = (request, expected)
            else {
                continue;
            };
            let Ok(Response::Range(page)) = read(&model.state, &Request::Page(range)) else {
                panic!("the page was refused")
            };
            if page.count == NOT_COUNTED {
                assert!(page.more, "a scan that reaches the end has counted every key");
                expected.count = NOT_COUNTED;
                uncounted += 1;
            }
            assert_eq!(page, expected);
        }
    }
    assert!(uncounted > 20, "only {uncounted} scans ended early");
}

#[test]
fn the_cost_of_a_page_follows_its_limit_and_not_its_span() {
    let mut model = Serial::default();
    for number in 0..1000 {
        model.run(&put(format!("{number:03}"), "value")).unwrap();
    }
    let first_ten = RangeRequest { limit: 10, ..everything() };
    let run = |request| {
        read_within(
            &model.state,
            &request,
            crate::Context::default(),
            &Meter::new(Cost { rows: 12, bytes: usize::MAX }),
        )
    };
    assert_eq!(run(Request::Range(first_ten.clone())), Err(Refusal::TooCostly));
    let Ok(Response::Range(RangeResponse { kvs, more, count, .. })) = run(Request::Page(first_ten))
    else {
        panic!("the page was refused")
    };
    assert_eq!((kvs.len(), more, count), (10, true, NOT_COUNTED));
}

#[test]
fn a_forwarded_page_stays_a_page() {
    let (page, mut bytes) = (Request::Page(everything()), Vec::new());
    page.encode(&mut bytes);
    assert_eq!(bytes.len(), page.encoded_len());
    assert_eq!(Request::decode(bytes.into()), Ok(page));
}
