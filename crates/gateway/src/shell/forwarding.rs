//! Forwarding to one owner. A session whose next transaction wants a hot row moves to the member
//! that owns it, and its own member only relays bytes from then on.
//!
//! It never comes back, its cancel key stays behind, and types of its own must have the same OIDs
//! on both members.

use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use interlock_writeset::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::client::Client;
use super::event_loop::{EventLoop, Seat};
use super::lease::PoolRole;
use super::login::{Duplex, Stream};
use crate::conversation::{Conversation, Luggage};

/// A session that has not been taken in by then stays where it is.
const MOVE_TIME_MAX: Duration = Duration::from_secs(5);

/// A larger session stays where it is.
const LUGGAGE_BYTES_MAX: u32 = 1 << 20;

/// An authenticated connection between two members.
pub enum Tunnel {
    /// No runtime has it, so the loop that takes it is woken directly.
    Plain(std::net::TcpStream),
    Encrypted(Box<dyn Duplex + Send>),
}

pub type Call = Pin<Box<dyn Future<Output = Option<Box<dyn Duplex + Send>>>>>;

/// Calls the owner of all hot rows, unless that is this member or nobody.
pub type Owner = Box<dyn Fn() -> Option<Call> + Send + Sync>;

impl Client<'_> {
    /// Returns true if the session has moved, and only when it has ended there.
    pub(super) async fn move_to_owner(&mut self, role: &PoolRole) -> bool {
        let Some(call) = (self.attachment.owner)() else { return false };
        let Some(luggage) = self.conversation.pack() else { return false };
        let packed = codec::encode(&(&role.name, luggage));
        let offer = async {
            let mut tunnel = call.await?;
            let length = (packed.len() as u32).to_be_bytes();
            tunnel.write_all(&[&length[..], &packed].concat()).await.ok()?;
            tunnel.flush().await.ok()?;
            tunnel.read_u8().await.ok().map(|_| tunnel)
        };
        let Ok(Some(mut tunnel)) = timeout(MOVE_TIME_MAX, offer).await else { return false };
        // The owner runs nothing before this byte, so a transaction cannot run on both members.
        self.conversation.moved();
        let stream = self.stream.as_mut().expect("a convoy contends for nothing");
        if tunnel.write_u8(1).await.is_ok() && tunnel.flush().await.is_ok() {
            let _ = copy_bidirectional(stream, &mut tunnel).await;
        }
        true
    }
}

/// Serves a session that another member has logged in.
pub async fn host(home: &Rc<EventLoop>, tunnel: Tunnel) -> io::Result<()> {
    let mut stream: Stream = match tunnel {
        Tunnel::Plain(socket) => Box::new(TcpStream::from_std(socket)?),
        Tunnel::Encrypted(stream) => stream,
    };
    let length = stream.read_u32().await?;
    let mut packed = vec![0; length.min(LUGGAGE_BYTES_MAX) as usize];
    stream.read_exact(&mut packed).await?;
    let (user, luggage): (String, Luggage) = codec::decode(&packed).map_err(io::Error::other)?;

    let Some(attachment) = home.shared.attachment.read().clone() else { return Ok(()) };
    let account = attachment.roles.look_up(&user).await;
    let Some(role) =
        account.and_then(|it| it.role.as_ref().map(|role| PoolRole::of(&attachment, user, role)))
    else {
        return Ok(());
    };
    stream.write_u8(1).await?;
    stream.flush().await?;
    stream.read_u8().await?;

    let seat = Seat::take(home.clone()).await;
    let message_bytes_max = home.shared.config.limits.message_bytes_max;
    let conversation = Conversation::unpack(luggage, message_bytes_max, rand::random());
    Client::new(&seat, &attachment, Some(stream), conversation).serve(&role).await;
    Ok(())
}
