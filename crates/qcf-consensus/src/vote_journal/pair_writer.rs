//! Writes the two files of a pair concurrently, so that both take the latency of one sync.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
};

use qcf_io::files::{DurableFile, DurableFileError};

use super::PaddedCopy;

type WriteResult = Result<(), DurableFileError>;
pub(super) type WriteFunction = fn(&DurableFile, &PaddedCopy) -> WriteResult;

/// Its thread ends when it is dropped. No write needs a new thread, whose creation could fail.
pub(super) struct PairWriter {
    jobs: mpsc::Sender<(WriteFunction, DurableFile, Arc<PaddedCopy>)>,
    results: mpsc::Receiver<WriteResult>,
}

impl PairWriter {
    pub(super) fn spawn() -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        let writer = Self { jobs, results };
        thread::Builder::new().name("journal-mirror".into()).spawn(move || {
            for (write, file, copy) in job_receiver {
                let _ = result_sender.send(write(&file, &copy));
            }
        })?;
        Ok(writer)
    }

    /// Returns once both writes have ended, also if one fails.
    pub(super) fn write_pair(
        &self,
        write: WriteFunction,
        [first, second]: &[DurableFile; 2],
        copy: PaddedCopy,
    ) -> WriteResult {
        let copy = Arc::new(copy);
        self.jobs.send((write, second.clone(), copy.clone())).expect("the thread outlives jobs");
        write(first, &copy).and(self.results.recv().expect("the thread answers each job"))
    }
}
