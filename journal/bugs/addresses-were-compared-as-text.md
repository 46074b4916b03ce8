# Addresses were compared as text

**Case** `ipv6-address-in-two-spellings`.

**How it showed** A member that was added at `[fd00:0:0:0:0:0:0:4]` and started at `[fd00::4]` never joined. It advised starting its peers or restoring a backup.

**Cause** Seats, former seats and the fence compared strings. And members answered no empty disk that had no seat, so such a node could not know why it waited.

**Fix** Every comparison goes through `is_same_address`, which ignores the spelling of an IP address, and a name's case and final dot. We first meant to rewrite addresses as they are parsed.
That would have changed stored memberships, and a name without its final dot can resolve differently. Members now send their status to any disk that wants to join, and it names its own address and the vacant ones.

**Tests** That case, and `a_newcomer_without_a_seat_lists_the_vacant_ones_and_takes_its_own_however_it_is_spelt`.

**Cost** A newcomer without a seat takes one of a member's 16 places for callers, until a node that has a seat needs it.
