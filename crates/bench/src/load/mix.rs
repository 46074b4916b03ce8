//! The shares of the kinds of writes.

use std::str::FromStr;

use serde::Serialize;

/// The shares of the kinds of writes, which add up to one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Mix {
    /// Transactions that take a slot if it is free.
    pub claims: f64,
    /// Puts of new keys.
    pub new: f64,
    /// Puts of hot keys.
    pub hot: f64,
    /// Claims that also take some units from one shared capacity, with `Add`.
    pub sales: f64,
}

/// Reads kinds with their weights, as in `claims=4,hot=1`. A kind without a weight has 1.
impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut mix = Self::default();
        for part in text.split(',') {
            let (kind, weight) = part.split_once('=').unwrap_or((part, "1"));
            let share = match kind.trim() {
                "claims" => &mut mix.claims,
                "new" => &mut mix.new,
                "hot" => &mut mix.hot,
                "sales" => &mut mix.sales,
                other => return Err(format!("`{other}` is none of claims, new, hot and sales")),
            };
            let number = weight.trim().parse().ok().filter(|it| (0.0..=1e9).contains(it));
            *share = number.ok_or_else(|| format!("`{weight}` is no weight"))?;
        }
        let sum = mix.claims + mix.new + mix.hot + mix.sales;
        if sum == 0.0 {
            return Err("some kind needs a weight above 0".to_owned());
        }
        Ok(Self {
            claims: mix.claims / sum,
            new: mix.new / sum,
            hot: mix.hot / sum,
            sales: mix.sales / sum,
        })
    }
}

#[test]
fn weights_become_shares_and_nonsense_is_refused() {
    assert_eq!("claims=3, hot".parse(), Ok(Mix { claims: 0.75, hot: 0.25, ..Mix::default() }));
    for nonsense in ["", "cold", "hot=", "hot=0", "hot=-1", "hot=NaN", "hot=inf"] {
        assert!(nonsense.parse::<Mix>().is_err(), "{nonsense}");
    }
}
