# An empty disk wants a name in a shared certificate

A member refuses a certificate that has a former member's name, under any other name. An empty disk knows no former names. So the holder of a removed member's wildcard certificate could call it as any member: `empty-disk-believes-a-removed-certificate`.

| Option | Verdict |
|---|---|
| Every certificate must have its member's name | The manual allows certificates that name only a host |
| Every one that covers a second member's host must | Members that share one certificate would refuse each other during a rolling upgrade |
| The same, on any node whose own certificate has its name | The first member to get such a certificate would be cut off |
| **The same, only on an empty disk** | Chosen. A member has the former names, and needs no more |

Only the last was built. It refuses one set-up that worked, against the manual's rule: a new disk with a named certificate among members that share a nameless one. The refusal says what to do.

## What remains

- A node that has missed a removal sees exactly what it would if that member had not been removed. It must believe a member, or no cluster could start.
- A removed member had shared its host with one present member, and with no third. To an empty disk its certificate looks like that member's own, issued for the host under some other common name.
- Certificates without names cannot be told apart.

In each case the caller must also pass for the process that answers at the member's address. Replacing the authority ends all three.
