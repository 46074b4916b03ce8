# A store's own certificate could sign for other hosts

**Found by** the second reader of the archive's verifier of certificates.

**How it showed.** The archive's client accepted a certificate that was signed with the key of a trusted one that is no authority, and one of a trusted authority that had expired. `5ba7ec97` accepts both. It also accepted a trusted certificate that was only for clients, which was new.

**Cause.** Every trusted certificate became a root, and the library looks at neither the constraints nor the dates of a root. Our own check did not look at the usage.

**Fix.** Only a current authority is a root, and a store's own certificate must allow servers.

**Tests.** The archive's test of self-signed stores, and the case `store-certificates`.

**Cost.** The roots' dates are judged when the client is made, so one that expires later counts until it is made again.
