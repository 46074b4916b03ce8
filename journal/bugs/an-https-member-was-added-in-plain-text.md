# A member with an https URL was added in plain text

**Found by** a tester of rights and certificates.

**How it showed.** On a cluster without TLS, `member add --peer-urls https://…` succeeded, and the URL became `http://`.

**Cause.** The scheme was dropped unread.

**Fix.** Such a URL is refused.

**Test.** `members_in_plain_text_refuse_a_new_one_with_an_https_url`.

**Cost.** A script that gave `https://` by mistake must give `http://`.
