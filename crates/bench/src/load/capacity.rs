//! Checks the sales from the run's one shared capacity.
//!
//! The answer to a sale says how many units are left, and so which units it has bought.
//!
//! - No unit is bought twice, and none beyond the capacity.
//! - A sale leaves fewer than any answer had shown before it was sent.
//! - It is told "out of bounds" only if other sales may have left too few.
//! - In the end, all acknowledged sales are missing from the capacity, and no refused ones.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use super::checker::{WrongAnswer, bit_of, bit_table, require};

/// The most units that one sale buys.
pub(super) const AMOUNT_MAX: u8 = 4;

pub(super) struct Capacity {
    units: i64,
    /// A bit for each of the first units, which is set once it is sold.
    sold: Vec<AtomicU64>,
    fewest_left: AtomicI64,
    acknowledged: AtomicI64,
    /// The units of the sales that have been sent, and are not known to have bought nothing.
    perhaps_sold: AtomicI64,
}

impl Capacity {
    /// For a run with so many sales.
    pub(super) fn new(units: i64, sales: u64) -> Self {
        let sold = bit_table(sales.saturating_mul(AMOUNT_MAX.into()));
        Self {
            units,
            sold,
            fewest_left: units.into(),
            acknowledged: 0.into(),
            perhaps_sold: 0.into(),
        }
    }

    /// Call this before a sale is sent. Returns the most units that can be left.
    pub(super) fn begin(&self, amount: u8) -> i64 {
        self.perhaps_sold.fetch_add(amount.into(), SeqCst);
        self.fewest_left.load(SeqCst)
    }

    /// The sale has certainly bought nothing.
    pub(super) fn withdraw(&self, amount: u8) {
        self.perhaps_sold.fetch_sub(amount.into(), SeqCst);
    }

    /// Checks the answer "out of bounds", before that sale is withdrawn.
    pub(super) fn check_sold_out(&self) -> Result<(), WrongAnswer> {
        require(self.perhaps_sold.load(SeqCst) > self.units, WrongAnswer::SoldOutTooSoon)
    }

    /// Checks a sale that has left so many units. `left_before` is what [`Self::begin`] returned.
    pub(super) fn check_sale(
        &self,
        amount: u8,
        left_before: i64,
        left: i64,
    ) -> Result<(), WrongAnswer> {
        let amount = i64::from(amount);
        self.acknowledged.fetch_add(amount, SeqCst);
        require(left >= 0, WrongAnswer::Oversold)?;
        require(left <= left_before - amount, WrongAnswer::UnitSoldTwice)?;
        self.fewest_left.fetch_min(left, SeqCst);
        let gone = self.units - left;
        let mut bits = (gone - amount..gone).filter_map(|unit| bit_of(&self.sold, unit as u64));
        require(
            bits.all(|(word, bit)| word.fetch_or(bit, SeqCst) & bit == 0),
            WrongAnswer::UnitSoldTwice,
        )
    }

    /// Checks the key's value, once every sale has ended.
    pub(super) fn check_end(&self, value: Option<&[u8]>) -> Result<(), WrongAnswer> {
        let left = value.map_or(Some(self.units), |it| str::from_utf8(it).ok()?.parse().ok());
        let gone = self.units.saturating_sub(left.ok_or(WrongAnswer::DamagedValue)?);
        require(gone <= self.units, WrongAnswer::Oversold)?;
        require(gone >= self.acknowledged.load(SeqCst), WrongAnswer::UnitSoldTwice)?;
        require(gone <= self.perhaps_sold.load(SeqCst), WrongAnswer::RefusedWriteApplied)
    }
}

#[test]
fn each_way_to_miscount_a_capacity_is_caught() {
    let capacity = Capacity::new(10, 100);
    let before = [3, 3, 2].map(|amount| capacity.begin(amount));
    assert_eq!(capacity.check_sold_out(), Err(WrongAnswer::SoldOutTooSoon));
    assert_eq!(
        [capacity.check_sale(3, before[0], 4), capacity.check_sale(3, before[1], 7)],
        [Ok(()); 2]
    );
    let ends = ["5", "4", "2", "1", "-1"].map(|it| capacity.check_end(Some(it.as_bytes())).is_ok());
    assert_eq!(ends, [false, true, true, false, false]);
    assert_eq!(capacity.check_sale(2, before[2], 3), Err(WrongAnswer::UnitSoldTwice));
    let late = capacity.begin(4);
    assert_eq!(capacity.check_sold_out(), Ok(()));
    assert_eq!(capacity.check_sale(4, late, 0), Err(WrongAnswer::UnitSoldTwice));
    assert_eq!(capacity.check_sale(4, late, -1), Err(WrongAnswer::Oversold));
}
