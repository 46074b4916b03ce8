//! Compares peer addresses, which are stored, shown and dialled as they were typed.

use std::net::IpAddr;

/// Whether two texts of the form `HOST:PORT` are spellings of one address. No name is resolved, so a
/// host that keeps its name and gets a new IP address has the same address as before.
pub fn is_same_address(one: &str, other: &str) -> bool {
    one == other || (is_same_host(one, other) && split(one).1 == split(other).1)
}

/// Likewise, whatever the ports are. A name's case and its final dot make no difference.
pub(crate) fn is_same_host(one: &str, other: &str) -> bool {
    let (one, other) = (split(one).0, split(other).0);
    match (one.parse::<IpAddr>(), other.parse::<IpAddr>()) {
        (Ok(one), Ok(other)) => one.to_canonical() == other.to_canonical(),
        _ => one.eq_ignore_ascii_case(other),
    }
}

fn split(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_start_matches('[').trim_end_matches([']', '.']), port.trim_start_matches('0'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_address_are_the_same_and_no_others_are() {
        let groups: [&[&str]; 7] = [
            &["[fd00::4]:2380", "[fd00:0:0:0:0:0:0:4]:2380", "[FD00::0004]:02380"],
            &["[fd00::4]:2381"],
            &["10.0.0.1:2380", "[::ffff:10.0.0.1]:2380", "[::ffff:a00:1]:2380"],
            &["n1.example:2380", "N1.Example:2380", "n1.example.:2380"],
            &["n1:2380"],
            &["localhost:2380"],
            &["127.0.0.1:2380"],
        ];
        let all = || groups.iter().zip(0..).flat_map(|(it, n)| it.iter().map(move |it| (*it, n)));
        for ((one, group), (other, other_group)) in all().flat_map(|a| all().map(move |b| (a, b))) {
            assert_eq!(is_same_address(one, other), group == other_group, "{one} {other}");
        }
    }
}
