//! Whether a connection may be made, by a rule that another process can change at any time.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf_channel::Connection;
use tokio::{sync::watch, time::timeout};

use super::ErrorKind;

/// How long a connection can outlast its permission.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Decides whether a client may connect.
#[async_trait]
pub trait DialPolicy: Send + Sync {
    async fn check_dial(&self) -> Result<(), DialRefusal>;
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DialRefusal {
    pub cause: String,
    /// False if the rule could not be read. An operation that it has allowed then continues.
    pub is_definite: bool,
}

/// `None` until the first check has ended.
type Verdict = Option<Result<(), DialRefusal>>;

/// Follows a policy from an operation's first dial to its end. Only that dial waits for a check, so
/// whatever else keeps the policy busy, such as storing messages, does not show on the link.
pub(super) struct DialGuard {
    policy: Arc<dyn DialPolicy>,
    verdict: std::sync::OnceLock<watch::Receiver<Verdict>>,
}

impl DialGuard {
    pub fn new(policy: Arc<dyn DialPolicy>) -> Self {
        Self { policy, verdict: Default::default() }
    }

    pub async fn check_dial(&self) -> Result<(), ErrorKind> {
        let verdict =
            self.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        match verdict {
            Some(result) => result.map_err(|refusal| ErrorKind::DialRefused(refusal.cause)),
            None => Err(ErrorKind::DialRefused("the check for a proxy has stopped".into())),
        }
    }

    pub fn close_on_refusal(&self, connection: &Connection) {
        let mut verdict = self.subscribe();
        connection.close_after(async move {
            let _ = verdict.wait_for(|verdict| matches!(verdict, Some(Err(_)))).await;
        });
    }

    fn subscribe(&self) -> watch::Receiver<Verdict> {
        let start_checks = || {
            let (sender, receiver) = watch::channel(None);
            tokio::spawn(follow_policy(self.policy.clone(), sender));
            receiver
        };
        self.verdict.get_or_init(start_checks).clone()
    }
}

async fn follow_policy(policy: Arc<dyn DialPolicy>, verdict: watch::Sender<Verdict>) {
    loop {
        let result = policy.check_dial().await;
        if verdict.borrow().is_none() || result.as_ref().err().is_none_or(|it| it.is_definite) {
            verdict.send_replace(Some(result));
        }
        if timeout(CHECK_INTERVAL, verdict.closed()).await.is_ok() {
            return;
        }
    }
}
