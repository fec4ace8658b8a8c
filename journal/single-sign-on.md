# Single sign-on

The pages keep a bearer token in the tab and call whichever replica answers, also from another origin. Labeling must not
depend on anything outside the site. Both facts decided the design.

## What a sign-in produces

| Option | Outcome |
|---|---|
| The provider's own token on each request | It lasts minutes, so an outage of the provider stops labeling. Not built. |
| A signed cookie | The replicas can have different host names, and it needs protection from forged requests and a list of revocations. Not built. |
| Sessions under their own store keys | A second path for revocation, fencing, rollbacks and key rotation. Not built. |
| **An expiring token in the account table** | All of those already work for it. The table must stay small, because uploads read it. |

Ended sessions are dropped 100 at a time, and the next sign-in starts a generation without their hashes. A test of 1,000 sign-ins keeps the table
under 250 entries. With the existing limit of 5,000 revocations it would have grown to about 330 kB.

Names start with `sso:`, which no other account can, so a provider's user `operator` is not the site's. Core 5.7 promises only that `sub` is unique.
A readable name is worth more in labels and in the log, so a second subject is refused while a name has a valid session, and
`create_session` records the subject.

## No state between the steps

The page keeps `state` and the PKCE verifier, so any replica can redeem the code. The nonce is a hash of the verifier. A stolen code is
then useless even at a provider that ignores PKCE. A reverse proxy hides the public address from the servers, so the page
sends its redirect URI, and the server accepts only those that `sso enable` listed.

## Settings

Settings in the store would need no copying to the hosts. But the client's secret would enter backups, and a stolen operator token could
point the site at another provider for good, even across `keys rotate`. They are a file beside each server's key.

## Library

Authlib builds the requests and validates the claims, and joserfc verifies the signature. Authlib's full clients need requests or httpx,
so the four HTTP calls use aiohttp, which already has the proxy settings. Authlib accepts further audiences if `azp` is the client, whereas Core 3.1.3.7
requires that each is trusted, so that check is ours.

## Signing out

Ending the provider's session would also sign the user out of every other application, and fails while the provider is down. So the page
revokes its own token, sends `prompt=login` at that browser's next sign-in, and offers a link to `end_session_endpoint`. Back-channel logout
is not built: the tested provider lacks it. So removing a user at the provider leaves their session valid until it expires, or until `expert remove`.

## The real provider

conda-forge had neither Keycloak nor Dex. Debian 12 has Glewlwyd and LemonLDAP::NG 2.16, and the latter needs one JSON file. It showed:

- It returns groups only as UserInfo, which Core 5.4 permits, and does not list `groups` in `scopes_supported`. Hence the fallback and `--scope`.
- It advertises `none` and HS256 for ID tokens. The list of algorithms is therefore ours, and not the provider's.
- After an abandoned `prompt=login`, its own cookie redirects the logout link back to that request.

Keycloak, Entra ID and Okta were not tested. Entra's reference to groups elsewhere, for users with over 200, is not followed.
