//! The member's HTTP address. Anyone who can reach it may look; only the machine itself, with the
//! token, may give orders.

pub mod admin;
pub mod balancers;
mod calls;
mod connections;
mod history;
mod metrics;
mod page;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Mutex;

use self::connections::{Connection, Connections};
use self::history::History;
use crate::State;
use crate::member::Member;

/// As many as the kernel allows. A connection that finds the backlog full is delayed by a second.
const BACKLOG: u32 = 65_535;

/// A connection serves one request, which must arrive within this time and size.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(5);
const REQUEST_BYTES_MAX: usize = 16 << 10;

/// `/group` visits every member, so callers without a credential must not set its pace.
const GROUP_INTERVAL_MIN: Duration = Duration::from_millis(200);

const TEXT: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";

type Response = hyper::Response<Full<Bytes>>;

struct Site {
    member: Arc<Member>,
    token: Option<String>,
    group: Mutex<Option<(Instant, Bytes)>>,
    history: History,
}

pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub async fn serve(member: Arc<Member>, listener: TcpListener, token: Option<String>) {
    let site =
        Arc::new(Site { member, token, group: Mutex::default(), history: History::default() });
    let keeper = site.clone();
    tokio::spawn(async move { keeper.history.keep(&keeper.member).await });
    let mut connections = Connections::new();
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            // Out of descriptors, most likely.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let site = site.clone();
        let is_local = socket.local_addr().is_ok_and(|to| is_within_machine(from, to));
        let (connection, evicted) = connections.add();
        tokio::spawn(async move {
            let answer = |request| async {
                Ok::<_, Infallible>(site.answer(request, from.ip(), is_local, &connection).await)
            };
            let served = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(REQUEST_WAIT_MAX)
                .max_buf_size(REQUEST_BYTES_MAX)
                .keep_alive(false)
                .serve_connection(TokioIo::new(socket), service_fn(answer));
            tokio::select! {
                biased;
                _ = served => {}
                _ = evicted => {}
            }
        });
        // The one that has made room must close before more are accepted.
        tokio::task::yield_now().await;
    }
}

/// A call to one of the machine's own addresses comes from that address.
fn is_within_machine(from: SocketAddr, to: SocketAddr) -> bool {
    from.ip().to_canonical().is_loopback() || from.ip() == to.ip()
}

impl Site {
    async fn answer(
        &self,
        request: Request<Incoming>,
        from: IpAddr,
        is_local: bool,
        connection: &Connection,
    ) -> Response {
        let member = &self.member;
        match (request.method().as_str(), request.uri().path()) {
            // HAProxy checks with OPTIONS unless it is told otherwise.
            ("GET" | "HEAD" | "OPTIONS", "/ready") => {
                self.readiness((from, "/ready"), |_| member.takes_writes())
            }
            ("GET" | "HEAD" | "OPTIONS", "/ready/read") => {
                self.readiness((from, "/ready/read"), |state| state == State::Online)
            }
            ("GET" | "HEAD" | "OPTIONS", "/ready/replica") => self
                .readiness((from, "/ready/replica"), |state| {
                    state == State::Online && member.is_replica()
                }),
            ("GET" | "HEAD" | "OPTIONS", "/health") => {
                self.verdict(|state| state != State::Stopped)
            }
            ("GET", "/status") => respond(StatusCode::OK, JSON, member.status_json()),
            ("GET", "/group") => respond(StatusCode::OK, JSON, self.group().await),
            ("GET", "/history") => respond(StatusCode::OK, JSON, self.history.to_json()),
            ("GET", "/metrics") => {
                respond(StatusCode::OK, metrics::CONTENT_TYPE, metrics::render(&member.status()))
            }
            ("POST", "/admin") => self.admin(request, is_local, connection).await,
            ("GET", path) if let Some((content_type, body)) = page::file(path) => {
                respond(StatusCode::OK, content_type, body)
            }
            _ => respond(StatusCode::NOT_FOUND, TEXT, "try /, /status, /ready or /metrics\n"),
        }
    }

    fn readiness(&self, from: (IpAddr, &'static str), good: impl Fn(State) -> bool) -> Response {
        let response = self.verdict(good);
        let has_passed = response.status() == StatusCode::OK;
        self.member.balancers.lock().note_check(Instant::now(), from, has_passed);
        response
    }

    fn verdict(&self, good: impl Fn(State) -> bool) -> Response {
        let state = self.member.state();
        let code = if good(state) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        let role = if self.member.is_replica() { " replica" } else { "" };
        respond(code, TEXT, format!("{state}{role}\n"))
    }

    /// Every member's status, from a visit that began after this call did. Callers who wait together share one.
    async fn group(&self) -> Bytes {
        let asked = Instant::now();
        let mut last = self.group.lock().await;
        if let Some((began, json)) = &*last {
            if *began > asked {
                return json.clone();
            }
            tokio::time::sleep(GROUP_INTERVAL_MIN.saturating_sub(began.elapsed())).await;
        }
        let began = Instant::now();
        let json = serde_json::to_vec(&self.member.group().await).expect("a status is plain data");
        last.insert((began, json.into())).1.clone()
    }

    async fn admin(
        &self,
        request: Request<Incoming>,
        is_local: bool,
        connection: &Connection,
    ) -> Response {
        // From anywhere else, the token would have crossed the network in the clear.
        if !is_local {
            let refusal = "administrative calls must come from the member's own machine\n";
            return respond(StatusCode::FORBIDDEN, TEXT, refusal);
        }
        let offered = request.headers().get(AUTHORIZATION);
        let offered = offered.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let expected = self.token.as_ref().map(String::as_bytes);
        if !expected.zip(offered).is_some_and(|(token, offered)| token.ct_eq(offered).into()) {
            let refusal = "administrative calls need the token in http.admin_token_file\n";
            return respond(StatusCode::UNAUTHORIZED, TEXT, refusal);
        }
        connection.exempt();
        let body = Limited::new(request.into_body(), REQUEST_BYTES_MAX).collect();
        let Ok(Ok(body)) = tokio::time::timeout(REQUEST_WAIT_MAX, body).await else {
            return respond(StatusCode::BAD_REQUEST, TEXT, "could not read the call\n");
        };
        let call = match serde_json::from_slice(&body.to_bytes()) {
            Ok(call) => call,
            Err(error) => return respond(StatusCode::BAD_REQUEST, TEXT, format!("{error}\n")),
        };
        match calls::carry_out(&self.member, call).await {
            Ok(answer) => respond(StatusCode::OK, JSON, answer.to_string()),
            Err(error) => respond(StatusCode::CONFLICT, TEXT, format!("{error}\n")),
        }
    }
}

fn respond(code: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let response = hyper::Response::builder().status(code).header(CONTENT_TYPE, content_type);
    let response = response.header(CONTENT_SECURITY_POLICY, page::SECURITY_POLICY);
    let response = response.header(CACHE_CONTROL, "no-store").body(Full::new(body.into()));
    response.expect("the headers are constants")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_to_a_private_address_is_local_only_if_it_comes_from_there() {
        let is_local =
            |from: [u8; 4]| is_within_machine((from, 50_000).into(), ([10, 9, 9, 1], 8432).into());
        assert!(is_local([10, 9, 9, 1]) && is_local([127, 0, 0, 1]) && !is_local([10, 9, 9, 2]));
    }
}
