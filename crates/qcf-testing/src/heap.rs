//! An allocator that counts the live heap bytes of each simulated server.
//!
//! A message is allocated by one server and freed by another or by the network, so counting by
//! thread is not enough: each allocation carries its account in a header.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed},
};

/// Accounts are reused in turn. Far fewer servers run at once, in all tests together.
const ACCOUNT_COUNT: usize = 1 << 16;
/// The account of the test's own allocations, which are not counted.
const NO_ACCOUNT: usize = 0;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static LIVE_SIZES: [AtomicIsize; ACCOUNT_COUNT] = [const { AtomicIsize::new(0) }; ACCOUNT_COUNT];
static OPENED_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static CURRENT_ACCOUNT: Cell<usize> = const { Cell::new(NO_ACCOUNT) };
}

#[derive(Clone, Copy)]
pub struct HeapAccount(usize);

struct CountingAllocator;

impl HeapAccount {
    pub fn open() -> Self {
        Self(1 + OPENED_COUNT.fetch_add(1, Relaxed) % (ACCOUNT_COUNT - 1))
    }

    /// Counts what `operation` allocates, until it is freed.
    pub fn track<T>(self, operation: impl FnOnce() -> T) -> T {
        let outer_account = CURRENT_ACCOUNT.replace(self.0);
        let result = operation();
        CURRENT_ACCOUNT.set(outer_account);
        result
    }

    pub fn get_live_size(self) -> usize {
        LIVE_SIZES[self.0].load(Relaxed) as usize
    }
}

fn add_size(account: usize, size: isize) {
    if account != NO_ACCOUNT {
        LIVE_SIZES[account].fetch_add(size, Relaxed);
    }
}

/// Returns the layout of a header followed by `layout`, and the offset of the latter.
fn add_header(layout: Layout) -> (Layout, usize) {
    Layout::new::<usize>().extend(layout).unwrap_or_else(|_| std::process::abort())
}

// SAFETY: each method passes `System` the layout and start of the whole allocation, which
// `add_header` derives from the caller's layout alone. That start is aligned for the header.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let ((whole, offset), account) = (add_header(layout), CURRENT_ACCOUNT.get());
        unsafe {
            let start = System.alloc(whole);
            if start.is_null() {
                return start;
            }
            start.cast::<usize>().write(account);
            add_size(account, layout.size() as isize);
            start.add(offset)
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let (whole, offset) = add_header(layout);
        unsafe {
            let start = pointer.sub(offset);
            add_size(start.cast::<usize>().read(), -(layout.size() as isize));
            System.dealloc(start, whole);
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let (whole, offset) = add_header(layout);
        unsafe {
            let start = System.realloc(pointer.sub(offset), whole, offset + new_size);
            if start.is_null() {
                return start;
            }
            add_size(start.cast::<usize>().read(), new_size as isize - layout.size() as isize);
            start.add(offset)
        }
    }
}
