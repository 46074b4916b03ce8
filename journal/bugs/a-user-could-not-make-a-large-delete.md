# A client with a token or a certificate could not make a large delete

**How it showed.** A user's delete of 400,000 keys got "the range is too large for one request". The same delete succeeded without a token.

**Cause.** A request that has a principal is wrapped. Where its needs were gathered, unwrapping it began again without the [survey](../decisions/158-hide-and-sweep.md). So its deletes and compares of ranges had their old limits.
That held for every client with a certificate, even with users off. The tests of large deletes had no users, and those of users had no large deletes.

**Fix.** The unwrapped request is gathered into the same needs.

**Tests.** `a_client_with_a_certificate_can_make_a_large_delete_too`, and the case `users-large-delete-restored`.

**Cost.** None.
