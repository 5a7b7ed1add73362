# Certificates

At first every member held the authority's key, and no certificate expired. So a removed member's disk,
or an invitation left in a home directory, could sign its way into the group for ever and ask for a copy of
the database. The options below were weighed on paper.

## Who holds the key

Only the machine where `init` ran, until the operator moves it. An invitation now holds one member's keys.
The old reason for sharing it was that losing the first machine would end the adding of members, on the day
when one is most needed. `certificate issue --new-authority` answers that: it needs no old key, and no restart.

It changes the authority in one step, relying on open connections. Three steps (trust both, renew, drop the
old) would survive a broken connection midway, but are three rounds of five machines for a rare event.
A member that is cut off midway comes back when the round is finished.

Keys are made where the authority is, and carried. A signing request would keep each key on its machine, at the
price of a second trip for every member.

## Expiry

TLS checks a certificate only when a connection is made, and members keep theirs for months. So an expired
certificate does nothing until a restart or a network fault, which is the worst moment to learn of it.

- *Renewing by itself* needs a signing key on a running member, which is what we set out to remove.
- *Accepting an expired certificate from a current member* never causes an outage, and makes the lifetime a
  decoration.
- *Closing connections at expiry* makes the failure punctual, and certain.

We enforce it for new connections, and say so for 60 days in every place an operator looks, with a page in the last
week. Mending needs no quorum and no restart; a test lets all three certificates expire, restarts every member, and
renews. The lifetime is two years because Apple's TLS is documented to refuse more than 825 days.

The TLS library's words for an expired certificate hold the time of day. A link logs its trouble when
that changes, so it would have logged every second. Those failures are now put in our own words.

## A removed member

A revocation list needs the authority's key at each removal, and carrying to every member. The
membership already reaches all of them through the log, so it now remembers who was removed. That changed the formats
on disk and on the wire, to version 2. The check is in the handshake and uses the committed membership; the consensus
core does not look at it. Refusing all who are not members would be simpler, but a member that was away must
hear a leader that joined meanwhile. A member that was away during a removal learns of it only when it catches up.

## Channel binding

`tls-server-end-point` hashes the certificate with the function that its signature used. A wrong choice would lock
out every libpq client, since libpq binds whenever it is offered. So the test makes certificates of seven kinds with
`openssl` and logs in with `psql`. For a signature with no such function (Ed25519) binding is not offered.

A proxy that ends TLS and opens it again with another certificate now fails, as it does in front of
PostgreSQL. Its clients need `channel_binding=disable`. The HAProxy example passes TCP through.

## A race on the way

`silent_connections_are_closed_and_keep_no_member_out` failed once, on a busy machine: a member that had just restarted opened
a stream before the other had seen its old connections end, and was refused as a duplicate. Lanes
dial again in that case and streams did not. Now they do. The test is unchanged.
