//! Carries the [call](tidemark_store::StateRequest) with which a node asks another member for parts of its state. The
//! stores at both ends decide what to ask, what to answer and what to believe.
//!
//! A connection carries one request at a time, and each request and reply is one frame. A member that
//! is still working on its reply sends empty frames, so that a slow disk is not taken for a crash. Both
//! ends run on the background runtime, and the disk is read on other threads.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tidemark_replica::{DiskId, Name};
use tidemark_store::StateReply;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use super::frame::{self, Frames, MESSAGE_BYTES_MAX, invalid};
use super::handshake::{Handshake, Purpose};
use crate::net::tls::Stream;

/// A member that sends nothing for this long is given up.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(10);
/// So many empty frames in a row, some minutes' worth, mean a hung disk behind a live process.
const WAITS_MAX: usize = 120;

/// The way to one member. It dials when it has no idle connection.
pub(super) struct Link {
    pub disk: DiskId,
    pub name: Name,
    pub address: String,
    purpose: Purpose,
    idle: Mutex<Vec<Stream>>,
}

impl Link {
    pub fn new((disk, name, address): (DiskId, Name, String), purpose: Purpose) -> Self {
        Self { disk, name, address, purpose, idle: Mutex::default() }
    }

    /// Sends a [`framed`] request. Returns the reply, and its size.
    ///
    /// A connection is put back only after a whole reply, so no call gets the reply to another.
    pub async fn call(
        &self,
        handshake: &Handshake,
        request: &[u8],
    ) -> io::Result<(StateReply, usize)> {
        loop {
            let kept = self.idle.lock().pop();
            let was_kept = kept.is_some();
            let mut stream = match kept {
                Some(stream) => stream,
                None => self.dial(handshake).await?,
            };
            match exchange(&mut stream, request, SILENCE_MAX).await {
                // A kept connection may have ended with the member's last process.
                Err(error) if was_kept && error.kind() != io::ErrorKind::TimedOut => {}
                reply => return reply.inspect(|_| self.idle.lock().push(stream)),
            }
        }
    }

    async fn dial(&self, handshake: &Handshake) -> io::Result<Stream> {
        let (stream, found) =
            handshake.dial(&self.name, &self.address, self.purpose, &mut None).await?;
        if found.disk == self.disk { Ok(stream) } else { Err(io::Error::other(DiskReplaced)) }
    }
}

/// How long a transfer waits for its first donor, or a mend for any member, while other members could take over.
///
/// A hung disk and a slow one look the same. So a donor that misses the limit is left alone for a while,
/// and the limit doubles. If every donor is slow, the transfer therefore still ends.
pub(super) struct Patience(Mutex<PatienceState>);

struct PatienceState {
    limit: Duration,
    /// The last donor that missed the limit, and until when it is left alone.
    late: Option<(DiskId, Instant)>,
}

impl Patience {
    const LIMIT_MIN: Duration = Duration::from_secs(20);
    const LIMIT_MAX: Duration = Duration::from_mins(5);
    const REST: Duration = Duration::from_secs(20);

    pub fn new() -> Self {
        Self(Mutex::new(PatienceState { limit: Self::LIMIT_MIN, late: None }))
    }

    /// Waits for a `call` to `donor`, unless that takes too long.
    pub async fn wait_for<T>(
        &self,
        donor: DiskId,
        call: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let limit = self.0.lock().limit;
        timeout(limit, call).await.unwrap_or_else(|_| {
            let late = Some((donor, Instant::now() + Self::REST));
            *self.0.lock() = PatienceState { limit: Self::LIMIT_MAX.min(2 * limit), late };
            let why = format!("it has worked on one reply for {} s", limit.as_secs());
            Err(io::Error::new(io::ErrorKind::TimedOut, why))
        })
    }

    /// Whether `donor` has missed the limit so lately that another should be asked.
    pub fn leaves_alone(&self, donor: DiskId) -> bool {
        self.0.lock().late.is_some_and(|(late, until)| late == donor && Instant::now() < until)
    }

    /// Starts afresh, for the next transfer.
    pub fn reset(&self) {
        *self.0.lock() = Self::new().0.into_inner();
    }
}

/// The member answers at its address, but with another disk.
#[derive(Debug, thiserror::Error)]
#[error("it has another disk now")]
pub(super) struct DiskReplaced;

pub(super) async fn exchange(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    request: &[u8],
    silence_max: Duration,
) -> io::Result<(StateReply, usize)> {
    timeout(silence_max, send(stream, request)).await??;
    let mut frames = Frames::new(MESSAGE_BYTES_MAX);
    for _ in 0..WAITS_MAX {
        let body = receive(stream, &mut frames, silence_max).await?;
        if !body.is_empty() {
            let reply = StateReply::decode(&body).ok_or_else(|| invalid("a reply is malformed"))?;
            return Ok((reply, body.len()));
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Runs `work`, and sends empty frames meanwhile.
pub(super) async fn while_saying_so<T>(
    stream: &mut (impl AsyncWrite + Unpin),
    work: impl Future<Output = io::Result<T>>,
    silence_max: Duration,
) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        match timeout(silence_max / 4, &mut work).await {
            Ok(result) => return result,
            Err(_) => send(stream, &framed(&[])).await?,
        }
    }
}

pub(super) fn framed(body: &[u8]) -> Bytes {
    let mut out = BytesMut::new();
    frame::put(&mut out, |out| out.extend_from_slice(body));
    out.freeze()
}

pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    stream.write_all(frame).await?;
    stream.flush().await
}

pub(super) async fn receive(
    stream: &mut (impl AsyncRead + Unpin),
    frames: &mut Frames,
    silence_max: Duration,
) -> io::Result<Bytes> {
    loop {
        if let Some(body) = frames.take()? {
            return Ok(body);
        }
        timeout(silence_max, frames.fill(stream)).await??;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;
    use tokio::time::sleep;

    use super::*;

    /// Calls a member that works on its reply for so long, and whose reply is then changed by `bend`.
    async fn call(work: Duration, bend: impl FnOnce(&mut Vec<u8>)) -> io::Result<StateReply> {
        let (mut ours, mut theirs) = duplex(1 << 10);
        let member = async {
            let work = async {
                sleep(work).await;
                Ok(framed(&StateReply::Piece("piece".into()).encode()).to_vec())
            };
            let mut reply = while_saying_so(&mut theirs, work, SILENCE_MAX).await.unwrap();
            bend(&mut reply);
            send(&mut theirs, &reply).await.unwrap();
            std::future::pending().await
        };
        tokio::select! {
            reply = exchange(&mut ours, &[], SILENCE_MAX) => reply.map(|(reply, _)| reply),
            never = member => never,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_whose_disk_stalls_is_awaited_but_not_for_ever() {
        assert_eq!(
            call(10 * SILENCE_MAX, |_| {}).await.unwrap(),
            StateReply::Piece("piece".into())
        );
        assert_eq!(
            call(Duration::from_hours(1), |_| {}).await.unwrap_err().kind(),
            io::ErrorKind::TimedOut
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_donor_whose_disk_hangs_holds_up_a_transfer_for_at_most_30_s() {
        let (patience, began) = (Patience::new(), Instant::now());
        patience.wait_for(DiskId(1), call(Duration::from_hours(1), |_| {})).await.unwrap_err();
        let seconds = began.elapsed().as_secs();
        assert!(seconds <= 30, "the transfer stood still for {seconds} s");
        assert!(patience.leaves_alone(DiskId(1)) && !patience.leaves_alone(DiskId(2)));
        sleep(Duration::from_mins(1)).await;
        assert!(!patience.leaves_alone(DiskId(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_outlasts_donors_that_are_all_slow() {
        let patience = Patience::new();
        let mut are_answered = Vec::new();
        for donor in [1, 2, 1, 2, 2].map(DiskId) {
            let reply = patience.wait_for(donor, call(10 * SILENCE_MAX, |_| {})).await;
            are_answered.push(reply.is_ok());
        }
        assert_eq!(are_answered, [false, false, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_that_falls_silent_is_given_up() {
        for sent in [0, 5, 14] {
            let failure = call(Duration::ZERO, |reply| reply.truncate(sent)).await.unwrap_err();
            assert_eq!(failure.kind(), io::ErrorKind::TimedOut);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_flipped_bit_in_a_reply_goes_unnoticed() {
        for bit in 0..18 * 8 {
            call(Duration::ZERO, |reply| reply[bit / 8] ^= 1 << (bit % 8)).await.unwrap_err();
        }
    }
}
