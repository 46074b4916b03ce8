# The time of a refused login showed whether a user exists

**Found by** the author of [the queue for logins](../decisions/177-a-queue-for-logins.md).

**How it showed** During a flood of made-up names, a user's wrong password was refused within a second, and another made-up name after 10 s.

**Cause** All made-up names share one count of wrong passwords, so that a user goes before them.

**Fix** Counting each name by itself would let such a flood keep out the clients at its address. So that is done only for the first eight wrong passwords. From then on the order is as before,
but a wrong password that has waited beside others gets the answer of a login that had no turn, at the same deadline. It is audited at once.

**Tests** `in_a_flood_a_users_wrong_password_is_refused_like_a_made_up_name` and `until_there_is_a_flood_a_made_up_name_has_the_same_turn_as_a_users`.

**Cost** A typing error during a flood is answered after 10 s, as overload. Whoever has a password of their own might still infer the order from the times of their own logins. We have not tried that.
