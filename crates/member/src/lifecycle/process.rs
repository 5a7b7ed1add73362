//! The member's process, from its first checks to its orderly end.

use std::sync::Arc;

use futures_util::FutureExt;
use interlock_gateway::Gateway;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::restart::Restart;
use super::supervisor::Supervisor;
use super::{drain, minor_update, systemd, wiring};
use crate::error::{Context, Result, failed};
use crate::group::certificates;
use crate::member::Member;
use crate::postgres::Postgres;
use crate::storage::data_dir::DataDir;
use crate::storage::secret;
use crate::{Config, Expiries, http};

/// The gateway, the peer and the applier have threads of their own. These do everything else, and
/// are two so that a state transfer does not hold up flow control.
const THREADS: usize = 2;

/// Runs a member until SIGTERM or SIGINT. Call it from the main thread: PostgreSQL is tied to the
/// thread that starts it. Returns an error only for what no restart from within could cure.
pub fn run(config: Config) -> Result<()> {
    config.validate()?;
    crate::config::check_memory()?;
    abort_on_panic();
    #[cfg(target_env = "gnu")]
    give_back_large_blocks();
    // Each client is a descriptor, and the usual soft limit is 1024.
    if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, most, most);
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(THREADS).thread_name("member").enable_all();
    let runtime = runtime.build().doing("start threads")?;
    let restart = Restart::prepare()?;
    let ended = runtime.block_on(run_until_signalled(config, &restart));
    runtime.shutdown_background();
    match ended? {
        Ended::Signalled => Ok(()),
        Ended::ToRestart => Err(restart.execute()),
    }
}

/// Why the member has shut down.
enum Ended {
    Signalled,
    ToRestart,
}

/// Once glibc has seen a large block freed, it carves the next ones out of its heaps, which it
/// rarely shrinks. Every checkpoint then leaves a hole, and the process grows to twice what it
/// uses. Fixed thresholds turn that off.
#[cfg(target_env = "gnu")]
fn give_back_large_blocks() {
    const LARGE_BYTES: libc::c_int = 1 << 20;
    // SAFETY: these take no pointers, and no other thread is allocating yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * LARGE_BYTES);
    }
}

async fn run_until_signalled(config: Config, restart: &Restart) -> Result<Ended> {
    let mut terminate = signal(SignalKind::terminate()).doing("catch SIGTERM")?;
    let mut interrupt = signal(SignalKind::interrupt()).doing("catch SIGINT")?;
    let hang_up = signal(SignalKind::hangup()).doing("catch SIGHUP")?;
    // Whatever is wrong with the surroundings should show before PostgreSQL starts.
    let dir = Arc::new(DataDir::reserve(&config)?);
    let postgres = Postgres::find(&config, dir.clone())?;
    let token = config.http.admin_token_file.as_deref().map(secret::read_token).transpose()?;
    let listener = http::listen(config.http.listen);
    let listener = listener.doing(format!("listen for HTTP on {}", config.http.listen))?;
    let expiries = Expiries::read(&config)?;
    let gateway = Gateway::start(wiring::gateway(&config, &postgres)?);
    let (gateway, watchdog) = gateway.map_err(failed("start the gateway"))?;

    tracing::info!(
        "member {} of group {} is starting: version {}, clients on {}, peers on {}, HTTP on {}",
        config.id,
        config.group,
        env!("CARGO_PKG_VERSION"),
        config.clients.listen,
        config.peers.listen,
        config.http.listen,
    );
    let member = Arc::new(Member::new(config, dir, postgres, gateway, expiries));
    tokio::spawn(http::serve(member.clone(), listener, token));
    tokio::spawn(minor_update::watch_recipients(member.clone()));
    tokio::spawn(crate::stall::watch(member.clone()));
    tokio::spawn(crate::capacity::watch(member.clone()));
    tokio::spawn(crate::group::enrolment::watch(member.clone()));
    tokio::spawn(certificates::keep_warning(member.clone()));
    tokio::spawn(systemd::notify_when_started(member.clone()));
    tokio::spawn(reload_on(hang_up, member.clone()));

    let frozen = restart.watch(member.clone(), watchdog)?;
    let mut supervisor = Supervisor::new(member.clone());
    let mut is_terminated = false;
    let terminated = async {
        terminate.recv().await;
        is_terminated = true;
        tracing::info!("waiting for the transactions under way; SIGINT cuts that short");
        drain::let_transactions_finish(&member).await
    };
    let updated = async {
        minor_update::await_turn(&member).await;
        tracing::info!("restarting, because another release of PostgreSQL has been installed");
        drain::let_transactions_finish(&member).await
    };
    let ended = tokio::select! {
        error = supervisor.keep_running() => Err(error),
        _ = terminated => Ok(Ended::Signalled),
        _ = interrupt.recv() => Ok(Ended::Signalled),
        _ = updated => Ok(Ended::ToRestart),
        _ = frozen => {
            tracing::error!("restarting, because a thread of the gateway has frozen");
            Ok(Ended::ToRestart)
        }
    };
    supervisor.shut_down().await;
    // An operator who stops the member meanwhile does not want it back.
    let is_signalled = is_terminated
        || terminate.recv().now_or_never().or(interrupt.recv().now_or_never()).is_some();
    ended.map(|ended| if is_signalled { Ended::Signalled } else { ended })
}

async fn reload_on(mut hang_up: Signal, member: Arc<Member>) {
    while hang_up.recv().await.is_some() {
        tracing::info!(
            "SIGHUP reloads only certificates and hba_file; other settings take a restart"
        );
        if let Err(error) = member.gateway.reload_rules() {
            tracing::error!("{error}; the old rules stay in force");
        }
        if let Err(error) = certificates::reload(&member) {
            tracing::error!("{error}");
        }
    }
}

/// A member that has lost one thread is worse than one that is down. The workspace must unwind,
/// for the extension's sake, so the profile cannot say this.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
