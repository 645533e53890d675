//! The process's limit of open files, which every connection counts against.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A listener is of little use with fewer descriptors.
const MIN_SPARE_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
#[error(
    "the limit of open files is {limit}, and at least {required} are needed; raise it with \
     LimitNOFILE or `ulimit -n`"
)]
pub struct DescriptorLimitError {
    limit: usize,
    required: usize,
}

/// Raises the soft limit of open files to the hard limit. Returns how many descriptors that leaves
/// for listeners after `reserved_count`.
pub fn get_spare_descriptor_count(reserved_count: usize) -> Result<usize, DescriptorLimitError> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Some systems refuse an unlimited value. The soft limit then stays as it is.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok());
    let (limit, required) = (limit.unwrap_or(usize::MAX), reserved_count + MIN_SPARE_COUNT);
    (limit >= required)
        .then(|| limit - reserved_count)
        .ok_or(DescriptorLimitError { limit, required })
}
