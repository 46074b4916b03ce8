//! Stores on loopback that are slow, silent or particular.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::*;
use crate::bucket::Bucket;
use crate::s3::Variables;

trait Stream: Read + Write {}

impl<T: Read + Write> Stream for T {}

/// Answers the head of a request, in lower case. Its body has yet to be read.
type Answer = fn(&str, &mut BufReader<Box<dyn Stream>>) -> std::io::Result<()>;

/// A bucket whose server has that `answer`, and TLS with a certificate and its key if there are any.
fn bucket(answer: Answer, tls: Option<[&Path; 2]>, more: &[(&str, &str)]) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!(
        "{}://{}",
        if tls.is_some() { "https" } else { "http" },
        listener.local_addr().unwrap()
    );
    let tls = tls.map(|[certificate, key]| {
        let chain = vec![CertificateDer::from_pem_file(certificate).unwrap()];
        #[allow(deprecated, reason = "it is the provider that the server has")]
        let builder = rustls::ServerConfig::builder_with_provider(
            rustls::crypto::ring::default_provider().into(),
        );
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        Arc::new(
            builder.with_single_cert(chain, PrivateKeyDer::from_pem_file(key).unwrap()).unwrap(),
        )
    });
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let tls = tls.clone().map(|it| rustls::ServerConnection::new(it).unwrap());
            thread::spawn(move || {
                let stream: Box<dyn Stream> = match tls {
                    Some(tls) => Box::new(rustls::StreamOwned::new(tls, socket)),
                    None => Box::new(socket),
                };
                let (mut stream, mut head) = (BufReader::new(stream), String::new());
                while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head)? > 0 {}
                answer(&head.to_ascii_lowercase(), &mut stream)
            });
        }
    });
    let variables = [
        ("AWS_ENDPOINT_URL", &*url),
        ("AWS_ACCESS_KEY_ID", "made-up"),
        ("AWS_SECRET_ACCESS_KEY", "made-up"),
    ];
    let variables =
        variables.iter().chain(more).map(|(name, value)| ((*name).to_owned(), (*value).to_owned()));
    Bucket::open(&"s3://ledger/prod".parse().unwrap(), &Variables::new(variables), 1).unwrap()
}

/// Reads the request's body, and sends a reply with a `pause` before each byte of its own.
fn reply(
    (head, stream): (&str, &mut BufReader<Box<dyn Stream>>),
    (status, body): (u16, &str),
    pause: Duration,
) -> std::io::Result<()> {
    let bytes = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    stream.take(bytes.unwrap_or(0)).read_to_end(&mut Vec::new())?;
    let (out, len) = (stream.get_mut(), body.len());
    write!(
        out,
        "HTTP/1.1 {status} .\r\netag: \"0\"\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n"
    )?;
    for byte in body.bytes() {
        thread::sleep(pause);
        out.write_all(&[byte])?;
    }
    out.flush()
}

/// In tests a reply may stand still for half a second. This upload takes twice that, and may take 32 s.
#[test]
fn a_request_may_take_long_but_not_stand_still() {
    let slow = bucket(
        |head, stream| {
            let is_put = head.starts_with("put");
            thread::sleep(Duration::from_secs(is_put.into()));
            reply(
                (head, stream),
                (200, &"a".repeat(if is_put { 0 } else { 100 })),
                Duration::from_millis(10),
            )
        },
        None,
        &[],
    );
    slow.put("a", vec![0; 1 << 20].into()).unwrap();
    assert_eq!(crate::archive::patiently(|| slow.get("a")).unwrap().len(), 100);
    let silent = bucket(|_, stream| stream.read_to_end(&mut Vec::new()).map(drop), None, &[]);
    assert!(silent.get("a").is_err() && silent.put("a", "a".into()).is_err());
}

#[test]
fn a_bucket_with_object_lock_gets_its_checksums() {
    let answer: Answer = |head, stream| {
        let refusal =
            "<Error><Code>InvalidRequest</Code><Message>It needs Content-MD5.</Message></Error>";
        let has_checksum = head.contains("\r\nx-amz-checksum-sha256:");
        reply((head, stream), if has_checksum { (200, "") } else { (400, refusal) }, Duration::ZERO)
    };
    assert_eq!(bucket(answer, None, &[]).create("a", vec![0; 1 << 20].into()), Ok(true));
}

#[test]
fn a_store_whose_listings_miss_its_objects_is_refused() {
    let answer: Answer = |head, stream| {
        let body =
            if head.contains("list-type") { "<ListBucketResult></ListBucketResult>" } else { "" };
        reply(
            (head, stream),
            (if head.starts_with("put") { 412 } else { 200 }, body),
            Duration::ZERO,
        )
    };
    let bucket = bucket(answer, None, &[]);
    let why = crate::archive::patiently(|| bucket.check_store()).unwrap_err().to_string();
    assert!(why.contains("must not have the bucket's name"), "{why}");
}

#[test]
fn a_stores_own_certificate_is_trusted_if_it_is_named_and_is_for_that_host() {
    let dir = tempfile::tempdir().unwrap();
    let make = |name: &str, flags: &str| {
        let files = ["pem", "key"].map(|it| dir.path().join(name).with_extension(it));
        let mut openssl = std::process::Command::new("openssl");
        openssl.args(format!("req -x509 -nodes -newkey rsa:2048 {flags}").split(' '));
        let made = openssl.arg("-out").arg(&files[0]).arg("-keyout").arg(&files[1]).output();
        assert!(made.unwrap().status.success());
        files
    };
    let named = make("named", "-subj /CN=store -addext subjectAltName=IP:127.0.0.1");
    let (bare, other) = (make("bare", "-subj /CN=127.0.0.1"), make("other", "-subj /CN=other"));
    let client = make("client", "-subj /CN=127.0.0.1 -addext extendedKeyUsage=clientAuth");
    let leaf = make("leaf", "-subj /CN=leaf -addext basicConstraints=critical,CA:FALSE");
    let sign = |name: &str, by: &[std::path::PathBuf; 2]| {
        let kind = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE";
        let (issuer, key) = (by[0].display(), by[1].display());
        make(name, &format!("-subj /CN={name} {kind} -CA {issuer} -CAkey {key}"))
    };
    let (signed, forged) = (sign("signed", &other), sign("forged", &leaf));
    for (own, variable, trusted, refusal) in [
        (&signed, "SSL_CERT_FILE", &other[0], None),
        (&forged, "SSL_CERT_FILE", &leaf[0], Some("certificate")),
        (&client, "SSL_CERT_FILE", &client[0], Some("certificate")),
        (&named, "SSL_CERT_FILE", &named[0], None),
        (&bare, "AWS_CA_BUNDLE", &bare[0], None),
        (&other, "SSL_CERT_FILE", &other[0], Some("a name that the store's certificate has")),
        (&named, "SSL_CERT_FILE", &other[0], Some("into the file that SSL_CERT_FILE names")),
        (&named, "SSL_CERT_FILE", &named[1], Some("has no certificate in PEM form")),
    ] {
        let answer: Answer = |head, stream| reply((head, stream), (200, ""), Duration::ZERO);
        let bucket =
            bucket(answer, Some([&own[0], &own[1]]), &[(variable, trusted.to_str().unwrap())]);
        match (bucket.put("a", vec![0; 1 << 20].into()), refusal) {
            (Err(why), Some(words)) => assert!(why.to_string().contains(words), "{why}"),
            (outcome, _) => assert_eq!((outcome, refusal), (Ok(()), None)),
        }
    }
}
