//! The mailbox store and the block log, through their public interface.

mod block_log;
mod fixture;
mod logs;
mod power_loss;
mod repair;
mod scrub;
