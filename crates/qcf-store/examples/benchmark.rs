//! Measures the store on skewed appends: `benchmark DIRECTORY MAILBOX_COUNT RECORD_COUNT`.
//! `DIRECTORY` must not exist, and is removed afterwards. Linux only.

use std::{
    error::Error,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::{Duration, Instant},
};

use qcf_protocol::{
    Record,
    constants::{PAGE_RECORD_COUNT, RECORD_SIZE},
    mailbox::split_into_pages,
};
use qcf_store::{Scrubber, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// Ten seconds at 10,000 records a second.
const RECORDS_PER_SNAPSHOT: u64 = 100_000;
const REPORTER_COUNT: f64 = 7500.0;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, mailbox_count, record_count] = &arguments[..] else {
        return Err("usage: benchmark DIRECTORY MAILBOX_COUNT RECORD_COUNT".into());
    };
    let directory = Path::new(directory);
    let (mailbox_count, record_count) = (mailbox_count.parse()?, record_count.parse()?);
    fs::create_dir(directory)?;
    measure_appends(directory, mailbox_count, record_count)?;

    let metadata = fs::metadata(directory.join("period-0"))?;
    let payload_size = record_count as f64 * RECORD_SIZE as f64;
    let allocated = metadata.blocks() as f64 * 512.0 / payload_size;
    println!(
        "disk: {allocated:.3}x allocated, {:.3}x apparent",
        metadata.len() as f64 / payload_size
    );

    evict_cache(directory)?;
    let start = Instant::now();
    let (store, _) = Store::open(directory)?;
    println!("cold open: {:.1?}", start.elapsed());
    for mailbox in 0..mailbox_count {
        store.get_frontier(0, mailbox, store.get_length(0, mailbox))?;
    }
    println!("cold open and every frontier: {:.1?}", start.elapsed());
    measure_pages(directory, &store, mailbox_count)?;
    measure_scrub(store)?;
    measure_owner_table_repair(directory)?;
    let status = fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(fs::remove_dir_all(directory)?)
}

/// Half of the records go to reporters by Zipf(1), and half to uniform mailboxes.
fn measure_appends(directory: &Path, mailbox_count: u32, record_count: u64) -> Result<()> {
    let (store, _) = Store::open(directory)?;
    let mut rng = StdRng::seed_from_u64(1);
    let record = Record(rng.random());
    let (start, mut snapshot_times) = (Instant::now(), Vec::new());
    for count in 1..=record_count {
        let reporter = REPORTER_COUNT.powf(rng.random()) as u32;
        let mailbox = if rng.random() { reporter } else { rng.random() } % mailbox_count;
        store.append(0, mailbox, store.get_length(0, mailbox), &[record])?;
        if count.is_multiple_of(RECORDS_PER_SNAPSHOT) || count == record_count {
            let start = Instant::now();
            store.snapshot(0, &[])?;
            snapshot_times.push(start.elapsed());
        }
    }
    let total_s = start.elapsed().as_secs_f64();
    let append_s = total_s - snapshot_times.iter().sum::<Duration>().as_secs_f64();
    let (rate, append_us) = (record_count as f64 / total_s, append_s * 1e6 / record_count as f64);
    println!("append: {append_us:.1} us each, {rate:.0}/s with snapshots on the same thread");
    print_percentiles("snapshot", snapshot_times);
    Ok(())
}

/// Reads one full page and its proof from each of up to 500 mailboxes, cold and then warm.
fn measure_pages(directory: &Path, store: &Store, mailbox_count: u32) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(2);
    let (mut cold_times, mut warm_times) = (Vec::new(), Vec::new());
    let logs = (0..mailbox_count).map(|mailbox| (mailbox, store.get_length(0, mailbox)));
    for (mailbox, length) in logs.filter(|&(_, length)| length >= PAGE_RECORD_COUNT).take(500) {
        let index = rng.random_range(0..length / PAGE_RECORD_COUNT) as usize;
        let page = split_into_pages(0..length).nth(index).ok_or("no such page")?;
        evict_cache(directory)?;
        for times in [&mut cold_times, &mut warm_times] {
            let start = Instant::now();
            store.read_records(0, mailbox, page.clone())?;
            store.prove_range(0, mailbox, length, page.clone())?;
            times.push(start.elapsed());
        }
    }
    print_percentiles("cold page with proof", cold_times);
    print_percentiles("warm page with proof", warm_times);
    Ok(())
}

/// Runs one pass without the server's rate limit.
fn measure_scrub(store: Store) -> Result<()> {
    let (mut scrubber, start) = (Scrubber::load(store.into())?, Instant::now());
    while !scrubber.scrub_next()? {}
    let size_mb = scrubber.get_progress().scrubbed_size as f64 / 1e6;
    println!("scrub: {:.0} MB/s", size_mb / start.elapsed().as_secs_f64());
    Ok(())
}

/// Opens the store after a flipped bit in its first owner table, and after the loss of that table.
fn measure_owner_table_repair(directory: &Path) -> Result<()> {
    let file = File::options().read(true).write(true).open(directory.join("period-0"))?;
    let mut first_byte = [0];
    file.read_exact_at(&mut first_byte, 0)?;
    for (name, bytes) in [("a flipped bit", &[first_byte[0] ^ 1][..]), ("4 kB erased", &[0; 4096])]
    {
        file.write_all_at(bytes, 0).and_then(|()| file.sync_data())?;
        evict_cache(directory)?;
        let start = Instant::now();
        Store::open(directory)?;
        println!("cold open with {name} in an owner table: {:.1?}", start.elapsed());
    }
    Ok(())
}

fn evict_cache(directory: &Path) -> Result<()> {
    let file = File::open(directory.join("period-0"))?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn print_percentiles(name: &str, mut times: Vec<Duration>) {
    times.sort();
    if let (Some(p50), Some(p99)) = (times.get(times.len() / 2), times.get(times.len() * 99 / 100))
    {
        println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}");
    }
}
