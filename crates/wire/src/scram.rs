//! The server's side of SCRAM-SHA-256 (RFC 5802, RFC 7677), from the verifiers in `pg_authid`.
//!
//! The server never stretches a password, so an exchange costs it two HMACs and a hash.
//!
//! Over TLS a client may bind its proof to the certificate that it saw (`tls-server-end-point`,
//! RFC 5929), so that whoever sits in the middle with another certificate cannot pass it on.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

const MECHANISM: &str = "SCRAM-SHA-256";
const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
const BOUND_HEADER: &str = "p=tls-server-end-point,,";

/// What PostgreSQL uses, so that a decoy looks like a real verifier.
const DECOY_ITERATIONS: u32 = 4096;
const DECOY_SALT_BYTES: usize = 16;

type Key = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("malformed SCRAM message")]
    Malformed,
    #[error("client selected an invalid SASL authentication mechanism")]
    Mechanism,
    /// The client could have bound the channel, and was led to believe that the server cannot.
    #[error("SCRAM channel binding negotiation error")]
    Downgraded,
    #[error("SCRAM channel binding check failed")]
    OtherChannel,
    #[error("wrong password")]
    WrongPassword,
}

/// The connection that an exchange runs over.
#[derive(Clone, Copy, Debug)]
pub struct Channel<'a> {
    /// The hash of the server's certificate, if there is one to bind to.
    pub end_point: Option<&'a [u8]>,
}

impl Channel<'_> {
    /// What to offer, the best first.
    pub fn mechanisms(self) -> &'static [&'static str] {
        if self.end_point.is_some() { &[BOUND_MECHANISM, MECHANISM] } else { &[MECHANISM] }
    }

    /// Takes the header off the client's first message. Returns what its last message must quote,
    /// and the rest.
    fn bind<'m>(self, mechanism: &[u8], first: &'m str) -> Result<(Vec<u8>, &'m str), Failure> {
        let (header, data): (&str, &[u8]) = match (str::from_utf8(mechanism), self.end_point) {
            (Ok(BOUND_MECHANISM), Some(end_point)) => (BOUND_HEADER, end_point),
            (Ok(MECHANISM), Some(_)) if first.starts_with("y,,") => {
                return Err(Failure::Downgraded);
            }
            (Ok(MECHANISM), None) if first.starts_with("y,,") => ("y,,", b""),
            (Ok(MECHANISM), _) => ("n,,", b""),
            _ => return Err(Failure::Mechanism),
        };
        let bare = first.strip_prefix(header).ok_or(Failure::Malformed)?;
        Ok(([header.as_bytes(), data].concat(), bare))
    }
}

/// What a server stores in place of a password. It has no `Debug`, so that it is never logged.
#[derive(Clone, PartialEq, Eq)]
pub struct Verifier {
    iterations: u32,
    /// In base64.
    salt: String,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// Reads `SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>`.
    pub fn parse(text: &str) -> Option<Self> {
        let (cost, keys) = text.strip_prefix(MECHANISM)?.strip_prefix('$')?.split_once('$')?;
        let ((iterations, salt), (stored, server)) = (cost.split_once(':')?, keys.split_once(':')?);
        Some(Self {
            iterations: iterations.parse().ok()?,
            salt: salt.to_owned(),
            stored_key: decode_key(stored)?,
            server_key: decode_key(server)?,
        })
    }

    /// Stands in for a role that is missing or has no password, so that the exchange does not
    /// reveal which roles exist. Its salt is stable for a name, and no password matches it.
    pub fn decoy(secret: &[u8], role: &[u8]) -> Self {
        let salt = BASE64.encode(&sign(secret, role)[..DECOY_SALT_BYTES]);
        Self { iterations: DECOY_ITERATIONS, salt, stored_key: [0; 32], server_key: [0; 32] }
    }
}

/// An exchange that awaits the client's proof.
pub struct Exchange {
    verifier: Verifier,
    /// The attributes that the client's last message must begin with.
    binding: String,
    nonce: String,
    /// The messages so far, which both sides sign.
    transcript: String,
}

impl Exchange {
    /// Takes the client's first message, and returns the challenge to send.
    pub fn begin(
        verifier: Verifier,
        channel: Channel,
        mechanism: &[u8],
        client_first: &[u8],
        random: [u8; 18],
    ) -> Result<(Self, String), Failure> {
        let text = str::from_utf8(client_first).map_err(|_| Failure::Malformed)?;
        let (binding, bare) = channel.bind(mechanism, text)?;
        let mut attributes = bare.split(',');
        // The name is that of the startup packet, so the one given here is ignored.
        let named = attributes.next().is_some_and(|name| name.starts_with("n="));
        let nonce = attributes.next().and_then(|nonce| nonce.strip_prefix("r="));
        let nonce = nonce.filter(|nonce| nonce.bytes().all(|byte| byte.is_ascii_graphic()));
        let nonce = nonce.filter(|_| named).ok_or(Failure::Malformed)?;

        let nonce = format!("r={nonce}{}", BASE64.encode(random));
        let challenge = format!("{nonce},s={},i={}", verifier.salt, verifier.iterations);
        let binding = format!("c={}", BASE64.encode(binding));
        let transcript = format!("{bare},{challenge},");
        Ok((Self { verifier, binding, nonce, transcript }, challenge))
    }

    /// Checks the client's proof, and returns the server's.
    pub fn finish(self, client_final: &[u8]) -> Result<String, Failure> {
        let text = str::from_utf8(client_final).map_err(|_| Failure::Malformed)?;
        let (signed, proof) = text.rsplit_once(",p=").ok_or(Failure::Malformed)?;
        let proof = decode_key(proof).ok_or(Failure::Malformed)?;
        let mut attributes = signed.split(',');
        let (binding, nonce) = (attributes.next(), attributes.next());
        if nonce != Some(&self.nonce) {
            return Err(Failure::Malformed);
        }
        if binding != Some(&self.binding) {
            return Err(Failure::OtherChannel);
        }

        let transcript = self.transcript + signed;
        let signature = sign(&self.verifier.stored_key, transcript.as_bytes());
        let client_key: Key = std::array::from_fn(|i| proof[i] ^ signature[i]);
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        if !bool::from(stored_key.as_ref().ct_eq(&self.verifier.stored_key)) {
            return Err(Failure::WrongPassword);
        }
        Ok(format!("v={}", BASE64.encode(sign(&self.verifier.server_key, transcript.as_bytes()))))
    }
}

fn sign(key: &[u8], data: &[u8]) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data);
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64.decode(text).ok()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ring::pbkdf2;

    use super::*;

    const FIRST: &str = "n,,n=,r=abc";
    const CLEAR: Channel = Channel { end_point: None };
    const TLS: Channel = Channel { end_point: Some(b"ours") };

    fn begin(verifier: Verifier, first: &[u8], random: u8) -> Result<(Exchange, String), Failure> {
        Exchange::begin(verifier, CLEAR, MECHANISM.as_bytes(), first, [random; 18])
    }

    fn keys(password: &str) -> (Key, Key) {
        let (mut salted, rounds) = ([0; 32], 2.try_into().unwrap());
        let password = password.as_bytes();
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, b"salt", password, &mut salted);
        (sign(&salted, b"Client Key"), sign(&salted, b"Server Key"))
    }

    fn verifier(password: &str) -> Verifier {
        let (client, server) = keys(password);
        let stored = BASE64.encode(digest::digest(&digest::SHA256, &client));
        let (salt, server) = (BASE64.encode("salt"), BASE64.encode(server));
        Verifier::parse(&format!("SCRAM-SHA-256$2:{salt}${stored}:{server}")).unwrap()
    }

    fn last_message(password: &str, challenge: &str) -> String {
        last_message_quoting("n,,", password, challenge)
    }

    fn last_message_quoting(binding: &str, password: &str, challenge: &str) -> String {
        let (client, nonce) = (keys(password).0, challenge.split(',').next().unwrap());
        let signed = format!("c={},{nonce}", BASE64.encode(binding));
        let transcript = format!("{},{challenge},{signed}", &FIRST[3..]);
        let stored = digest::digest(&digest::SHA256, &client);
        let signature = sign(stored.as_ref(), transcript.as_bytes());
        let proof: Key = std::array::from_fn(|i| client[i] ^ signature[i]);
        format!("{signed},p={}", BASE64.encode(proof))
    }

    fn log_in(verifier: Verifier, password: &str) -> Result<String, Failure> {
        let (exchange, challenge) = begin(verifier, FIRST.as_bytes(), 7)?;
        exchange.finish(last_message(password, &challenge).as_bytes())
    }

    #[test]
    fn only_the_right_password_gets_in() {
        assert!(log_in(verifier("pencil"), "pencil").is_ok());
        assert_eq!(log_in(verifier("pencil"), "pen"), Err(Failure::WrongPassword));
        assert_eq!(log_in(Verifier::decoy(b"secret", b"nobody"), ""), Err(Failure::WrongPassword));
    }

    #[test]
    fn a_recorded_proof_cannot_be_played_again() {
        let begin = |random| begin(verifier("pencil"), FIRST.as_bytes(), random).unwrap();
        let recorded = last_message("pencil", &begin(1).1);
        assert_eq!(begin(2).0.finish(recorded.as_bytes()), Err(Failure::Malformed));
    }

    #[test]
    fn a_bound_proof_is_good_only_on_the_channel_that_the_client_saw() {
        let cases = [
            (TLS, BOUND_MECHANISM, BOUND_HEADER, "ours", None),
            (TLS, BOUND_MECHANISM, BOUND_HEADER, "theirs", Some(Failure::OtherChannel)),
            (TLS, BOUND_MECHANISM, BOUND_HEADER, "", Some(Failure::OtherChannel)),
            (TLS, BOUND_MECHANISM, "p=tls-unique,,", "ours", Some(Failure::Malformed)),
            (TLS, BOUND_MECHANISM, "n,,", "", Some(Failure::Malformed)),
            (TLS, MECHANISM, BOUND_HEADER, "ours", Some(Failure::Malformed)),
            (TLS, MECHANISM, "n,,", "", None),
            (TLS, MECHANISM, "y,,", "", Some(Failure::Downgraded)),
            (CLEAR, MECHANISM, "y,,", "", None),
            (CLEAR, BOUND_MECHANISM, BOUND_HEADER, "", Some(Failure::Mechanism)),
        ];
        for (channel, mechanism, header, seen, expected) in cases {
            let (name, first) = (mechanism.as_bytes(), FIRST.replace("n,,", header));
            let outcome =
                Exchange::begin(verifier("pencil"), channel, name, first.as_bytes(), [7; 18])
                    .and_then(|(exchange, challenge)| {
                        let last =
                            last_message_quoting(&[header, seen].concat(), "pencil", &challenge);
                        exchange.finish(last.as_bytes())
                    });
            assert_eq!(outcome.err(), expected, "{channel:?} {mechanism} {header}{seen}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_damaged_message_never_gets_in(first: bool, at in 0usize..100, byte: u8, cut: bool) {
            let damage = |text: &str, wanted: bool| {
                let mut bytes = text.as_bytes().to_vec();
                let at = at % bytes.len();
                match (wanted, cut) {
                    (false, _) => {}
                    (true, true) => bytes.truncate(at),
                    (true, false) => bytes[at] ^= byte.max(1),
                }
                bytes
            };
            let outcome = begin(verifier("pencil"), &damage(FIRST, first), 7)
                .and_then(|(exchange, challenge)| {
                    exchange.finish(&damage(&last_message("pencil", &challenge), !first))
                });
            prop_assert!(outcome.is_err());
        }
    }
}
