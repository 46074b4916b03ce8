# A lagging follower gave way on a busy machine

[Background work offers its core](../decisions/173-upkeep-gives-way.md) every 100 µs, unless the machine is crowded. Only a driver that polled could measure that, and a follower that is far behind does not poll.
So the node with the most background work went on yielding to other programs. Beside two busy loops, a thread that yields that often ran for 0.04 s while each of them ran for 1.02 s. No answer was wrong.

Such a driver offers its core after each round. The time that it loses there now counts as crowding, as it does while it polls.

## Measured

Three nodes were offered 40,000 small writes/s to 20,000 keys. One was stopped for 4 s, and started on four cores that also ran eight busy loops. These are the seconds until it had caught up, in alternating runs.
The machine was busy with other work too. In the runs in brackets, under half as many writes got through as in the others.

| Build | Seconds |
|---|---|
| Before decision 173 | (0.9), 2.1, 2.3, 2.6 |
| With it | 4.2, (2.9), 6.0, 3.4 |
| With this fix | (1.6), 2.9, 2.0, 1.6 |

With ever new keys, the three builds did not differ beyond the noise.

`a_follower_that_is_behind_stops_giving_way_on_a_crowded_machine` tests the rule.
