//! Keeps a password that a proxy has refused from being sent so often that its account is locked.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::ProxyError;

/// It doubles with each further refusal. A refusal is not final, since the proxy's directory may be down.
const MIN_DELAY: Duration = Duration::from_secs(30);
const MAX_DELAY: Duration = Duration::from_secs(30 * 60);

#[derive(Default)]
pub struct LoginBackoff(Mutex<Option<Refusal>>);

struct Refusal {
    error: ProxyError,
    time: Instant,
    delay: Duration,
}

impl LoginBackoff {
    /// Runs `login`, or repeats the error of the last refusal if the delay after it has not passed.
    pub async fn run_login<T>(
        &self,
        login: impl Future<Output = Result<T, ProxyError>>,
    ) -> Result<T, ProxyError> {
        if let Some(refusal) = self.0.lock().as_ref().filter(|it| it.is_recent()) {
            return Err(refusal.error.clone());
        }
        let result = login.await;
        let mut refusal = self.0.lock();
        match &result {
            Ok(_) => *refusal = None,
            // The refusals of concurrent logins count as one.
            Err(error @ ProxyError::Credentials(_))
                if !refusal.as_ref().is_some_and(Refusal::is_recent) =>
            {
                let delay = refusal.as_ref().map_or(MIN_DELAY, |it| MAX_DELAY.min(2 * it.delay));
                *refusal = Some(Refusal { error: error.clone(), time: Instant::now(), delay });
            }
            Err(_) => {}
        }
        result
    }
}

impl Refusal {
    fn is_recent(&self) -> bool {
        self.time.elapsed() < self.delay
    }
}
