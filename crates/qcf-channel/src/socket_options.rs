//! The socket options of Linux that `socket2` lacks.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
};

use libc::{c_int, socklen_t};

/// Sets an option of the level `SOL_SOCKET`.
#[allow(unsafe_code, reason = "no wrapper has SO_RCVLOWAT or SO_MAX_PACING_RATE")]
pub fn set_option(socket: &impl AsFd, name: c_int, value: u32) -> io::Result<()> {
    let (descriptor, size) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and the kernel reads `size` bytes of `value`.
    let result = unsafe {
        libc::setsockopt(descriptor, libc::SOL_SOCKET, name, (&raw const value).cast(), size)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns an option that consists of `N` integers, or `None` if the kernel gives none of that size.
#[allow(unsafe_code, reason = "no wrapper has TCP_CC_INFO")]
pub fn get_option<const N: usize>(
    socket: &impl AsFd,
    level: c_int,
    name: c_int,
) -> Option<[u32; N]> {
    let (descriptor, mut value) = (socket.as_fd().as_raw_fd(), [0; N]);
    let mut size = size_of_val(&value) as socklen_t;
    // SAFETY: `socket` keeps the descriptor open, and the kernel writes `size` bytes of `value` at most.
    let result =
        unsafe { libc::getsockopt(descriptor, level, name, value.as_mut_ptr().cast(), &mut size) };
    (result == 0 && size as usize == size_of_val(&value)).then_some(value)
}
