# Ordinary settings for S3 panicked or were refused

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** `http:/HOST` killed the archive's thread, with no alarm. An empty `AWS_SESSION_TOKEN` was sent. A store's self-signed certificate was refused although it was in `SSL_CERT_FILE`. A bucket with Object Lock took no put.

**Cause** The variables went to the library as they were, after a check with another parser than its own. Its verifier takes no authority's certificate for a server's. It sends no checksum by default.

**Fix** Empty variables are dropped, and an endpoint is passed on in the one spelling that both parsers take. A certificate that is itself trusted needs only its dates and its name. A put is repeated with a checksum if the refusal asks for one. Other well-known refusals name the setting that helps. A panic is an alarm.

**Cost** A verifier of our own, on the functions of rustls. The refusals' words come from public reports, and no provider's service was tried.

**Tests** `reports4-endpoint-with-one-slash`, `reports4-empty-session-token`, `reports4-store-with-a-self-signed-certificate`, `reports4-bucket-with-object-lock`, `a_job_that_panics_is_a_failure`, and the tests in `crates/archive/src/s3/variables.rs` and `tests/s3.rs`
