# A client port with TLS but no client authority logged no warning

**How it showed.** With `--cert-file` and no `--client-ca-file` on `0.0.0.0`, anybody could change the ledger, and nothing said `INSECURE`.

**Cause.** The warning asked only whether connections are encrypted.

**Fix.** It also asks whether clients must show a certificate.

**Tests.** `tls::tls_beyond_loopback_that_asks_for_no_certificate_is_warned_of` fails without the fix.

**Cost.** None.
