//! Names the setting that helps, for the ways in which stores refuse a request.

/// Each has some words of an error, in lower case, and what to do.
const ADVICE: [(&[&str], &str); 11] = [
    (
        &["unknownissuer", "causedasendentity", "badsignature"],
        "Put the store's certificate, or that of its authority, into the file that SSL_CERT_FILE names",
    ),
    (&["not valid for name"], "AWS_ENDPOINT_URL must have a name that the store's certificate has"),
    (&["invalidcontenttype"], "If the store has no TLS, begin AWS_ENDPOINT_URL with http://"),
    (&["http request to an https", "sent to https port"], "Begin AWS_ENDPOINT_URL with https://"),
    (
        &[
            "permanentredirect",
            "redirect without location",
            "authorizationheadermalformed",
            "illegallocationconstraint",
        ],
        "Set AWS_REGION to the bucket's region",
    ),
    (&["requesttimetooskewed"], "Set this machine's clock right"),
    (
        &["latest/api/token", "security-credentials"],
        "It has found no keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. AWS_PROFILE and ~/.aws are not read",
    ),
    (
        &["expiredtoken", "invalidtoken"],
        "AWS_SESSION_TOKEN is read only at the start, so a member needs lasting keys or a role",
    ),
    (
        &["pathstyledomainforbidden", "secondleveldomainforbidden", "virtual hosted style"],
        "Put the bucket's name before the host's in AWS_ENDPOINT_URL, and set AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true",
    ),
    (
        &["invalidobjectstate"],
        "Bring the archive back from cold storage, and remove the rule that has moved it there",
    ),
    (
        &["accessdenied"],
        "The keys need the rights to list, get, put and delete. If the bucket's policy requires encryption, set \
         AWS_SERVER_SIDE_ENCRYPTION",
    ),
];

/// What to do about a failure with these words, if that is known.
pub(crate) fn advice_on(failure: &str) -> Option<&'static str> {
    let failure = failure.to_ascii_lowercase();
    if failure.contains("?delete")
        && (failure.contains("notimplemented") || failure.contains("not implemented"))
    {
        return Some("Set AWS_DISABLE_BULK_DELETE=true");
    }
    ADVICE.iter().find(|(signs, _)| signs.iter().any(|it| failure.contains(it))).map(|it| it.1)
}
