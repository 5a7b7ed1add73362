//! Version 2 of HAProxy's PROXY protocol, by which a proxy says whose connection it passes on.

use std::net::{IpAddr, SocketAddr};

use crate::{Fields, Violation};

/// The fixed part of the header, which says how long the rest is.
pub const PROXY_PREFIX_BYTES: usize = 16;

const SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

/// The version and the command: the proxy's own connection, or a client's.
const LOCAL: u8 = 0x20;
const PROXY: u8 = 0x21;

const TCP_OVER_IPV4: u8 = 0x11;
const TCP_OVER_IPV6: u8 = 0x21;

/// Whether a connection that starts with these bytes can be starting a header.
pub fn may_be_header(start: &[u8]) -> bool {
    start.iter().zip(SIGNATURE).all(|(got, wanted)| got == wanted)
}

/// How many bytes follow the prefix.
pub fn body_length(prefix: &[u8; PROXY_PREFIX_BYTES]) -> usize {
    u16::from_be_bytes([prefix[14], prefix[15]]).into()
}

/// The client's address, or `None` if the connection is the proxy's own.
pub fn client_address(
    prefix: &[u8; PROXY_PREFIX_BYTES],
    body: &[u8],
) -> Result<Option<SocketAddr>, Violation> {
    let (source, address_bytes) = match (prefix[12], prefix[13]) {
        _ if !may_be_header(prefix) => return Err(Violation::Format),
        (LOCAL, _) => return Ok(None),
        (PROXY, TCP_OVER_IPV4) => (body.first_chunk::<4>().map(|&it| IpAddr::from(it)), 4),
        (PROXY, TCP_OVER_IPV6) => (body.first_chunk::<16>().map(|&it| IpAddr::from(it)), 16),
        _ => return Err(Violation::Format),
    };
    // The source's port follows both addresses.
    let mut fields = Fields(body);
    fields.take(2 * address_bytes)?;
    Ok(Some(SocketAddr::new(source.ok_or(Violation::Format)?, fields.u16()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_gives_its_source_or_is_a_violation() {
        let read = |command, family, body: &[u8]| {
            let prefix = [SIGNATURE, &[command, family, 0, 0]].concat().try_into().unwrap();
            client_address(&prefix, body).map(|it| it.map(|it| it.to_string())).ok()
        };
        let ipv4 = [10, 0, 0, 1, 10, 0, 0, 2, 1, 0, 21, 56];
        assert_eq!(read(PROXY, TCP_OVER_IPV4, &ipv4), Some(Some("10.0.0.1:256".into())));
        let ipv6 = [&1u128.to_be_bytes()[..], &[9; 16], &[0, 7, 0, 8]].concat();
        assert_eq!(read(PROXY, TCP_OVER_IPV6, &ipv6), Some(Some("[::1]:7".into())));
        assert_eq!(read(LOCAL, 0, &[]), Some(None));
        assert_eq!(read(PROXY, TCP_OVER_IPV6, &ipv4), None);
        assert_eq!(read(PROXY, 0x31, &ipv6), None);
    }
}
