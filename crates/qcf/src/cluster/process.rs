//! One supervised process, identified by a locked pid file.
//!
//! The launcher locks the pid file and passes it to the child as standard input, so the kernel
//! holds the lock exactly as long as the child lives. A pid is used only while its file is locked:
//! after a crash or a reboot, a process that has reused the pid is never signaled.

use std::{
    ffi::OsStr,
    fs::{self, File, TryLockError},
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::poll::poll_until;

/// Covers another launcher's momentary lock, and a child that has yet to write its pid.
const PID_FILE_TIMEOUT: Duration = Duration::from_secs(5);
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(10);
/// A killed process exits only after its pending fsync calls return.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
/// The child writes its own pid, so that no child goes unrecorded if the launcher is killed.
const RECORD_PID_SCRIPT: &str = r#"echo $$ >&0 && exec "$@""#;

/// An executable and the arguments that precede the launcher's own.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Program {
    pub path: PathBuf,
    pub arguments: Vec<String>,
}

impl Program {
    pub fn new(path: impl Into<PathBuf>, arguments: &[&str]) -> Self {
        Self { path: path.into(), arguments: Vec::new() }.with_arguments(arguments)
    }

    pub fn find_current() -> Result<Self> {
        Ok(Self::new(std::env::current_exe().context("cannot locate this executable")?, &[]))
    }

    pub fn with_arguments(mut self, arguments: &[&str]) -> Self {
        self.arguments.extend(arguments.iter().map(|&argument| argument.to_owned()));
        self
    }

    pub fn build_command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.args(&self.arguments);
        command
    }
}

/// A server, relay, mix or mail sink with its own directory. It may or may not be running.
#[derive(Clone, Debug)]
pub struct Process {
    name: String,
    directory: PathBuf,
}

impl Process {
    pub(super) fn new(name: String, directory: PathBuf) -> Self {
        Self { name, directory }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_config_file(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    pub fn get_log_file(&self) -> PathBuf {
        self.directory.join("output.log")
    }

    pub fn get_pid_file(&self) -> PathBuf {
        self.directory.join("pid")
    }

    /// Returns the pid if the process is running or paused.
    pub fn get_pid(&self) -> Result<Option<i32>> {
        let path = self.get_pid_file();
        let read_pid = || {
            if !self.is_running()? {
                return Ok(Some(None));
            }
            let text = fs::read_to_string(&path)?;
            let pid = text.strip_suffix('\n').and_then(|line| line.parse().ok());
            Ok(pid.filter(|&pid: &i32| pid > 1).map(Some))
        };
        poll_until(PID_FILE_TIMEOUT, read_pid)?
            .with_context(|| format!("{} is locked but holds no pid", path.display()))
    }

    pub fn is_running(&self) -> Result<bool> {
        let path = self.get_pid_file();
        match File::open(&path) {
            Ok(file) => Ok(!is_lock_acquired(file.try_lock_shared())?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot open {}", path.display())),
        }
    }

    /// Spawns `program --config FILE` in its own process group, so that it outlives the terminal.
    pub fn spawn(&self, program: &Program) -> Result<()> {
        let config_file = self.get_config_file();
        self.spawn_with_arguments(program, &["--config".as_ref(), config_file.as_ref()])
            .with_context(|| format!("cannot start {}", self.name))
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) -> Result<()> {
        kill_processes(std::slice::from_ref(self))
    }

    /// Requests a clean shutdown and waits for the exit.
    pub fn stop(&self) -> Result<()> {
        stop_processes(std::slice::from_ref(self))
    }

    /// Fails with the end of the log if the process is not running.
    pub fn ensure_running(&self) -> Result<()> {
        if self.is_running()? {
            return Ok(());
        }
        let log_file = self.get_log_file();
        let log = fs::read(&log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last_line = log.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("no output");
        Err(anyhow!("{} exited: {last_line} (see {})", self.name, log_file.display()))
    }

    pub(super) fn spawn_with_arguments(
        &self,
        program: &Program,
        arguments: &[&OsStr],
    ) -> Result<()> {
        let pid_file =
            File::options().write(true).create(true).truncate(false).open(self.get_pid_file())?;
        poll_until(PID_FILE_TIMEOUT, || Ok(is_lock_acquired(pid_file.try_lock())?.then_some(())))?
            .context("it is already running")?;
        pid_file.set_len(0)?;
        let log_file = File::options().append(true).create(true).open(self.get_log_file())?;
        let mut child = Command::new("/bin/sh")
            .args(["-c", RECORD_PID_SCRIPT, "sh"])
            .arg(&program.path)
            .args(&program.arguments)
            .args(arguments)
            .stdin(pid_file)
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0)
            .spawn()?;
        // Reaps the child, in case this process outlives it.
        thread::Builder::new().spawn(move || child.wait())?;
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.get_pid()?.and_then(Pid::from_raw) else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }
}

/// Sends SIGKILL to all `processes` at once and waits for their exit.
pub fn kill_processes(processes: &[Process]) -> Result<()> {
    signal_processes(processes, Signal::KILL)?;
    ensure!(wait_for_exit(processes, KILL_TIMEOUT)?, "a process survived SIGKILL");
    Ok(())
}

/// Sends SIGTERM to all `processes`, paused ones included, and kills those that do not exit.
pub fn stop_processes(processes: &[Process]) -> Result<()> {
    signal_processes(processes, Signal::TERM)?;
    signal_processes(processes, Signal::CONT)?;
    wait_for_exit(processes, TERMINATE_TIMEOUT)?;
    kill_processes(processes)
}

/// Signals every process even if one fails, and returns the first error.
fn signal_processes(processes: &[Process], signal: Signal) -> Result<()> {
    let results: Vec<_> = processes.iter().map(|process| process.send_signal(signal)).collect();
    results.into_iter().collect()
}

fn wait_for_exit(processes: &[Process], timeout: Duration) -> Result<bool> {
    let check_exited = || Ok((count_running(processes)? == 0).then_some(()));
    Ok(poll_until(timeout, check_exited)?.is_some())
}

pub fn count_running(processes: &[Process]) -> Result<usize> {
    processes.iter().map(|process| process.is_running().map(usize::from)).sum()
}

fn is_lock_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_process() -> (tempfile::TempDir, Process) {
        let directory = tempfile::tempdir().unwrap();
        let process = Process::new("server 0".into(), directory.path().into());
        (directory, process)
    }

    #[test]
    fn stops_a_paused_process_and_restarts_it() {
        let (_directory, process) = create_process();
        let program = Program::new("/bin/sh", &["-c", "exec sleep 60"]);
        process.spawn(&program).unwrap();
        let first_pid = process.get_pid().unwrap().unwrap();
        process.pause().unwrap();
        process.stop().unwrap();
        assert_eq!(process.get_pid().unwrap(), None);

        process.spawn(&program).unwrap();
        assert_ne!(process.get_pid().unwrap().unwrap(), first_pid);
        process.kill().unwrap();
    }

    #[test]
    fn stale_pid_file_never_signals_another_process() {
        let (_directory, process) = create_process();
        let mut unrelated = Command::new("sleep").arg("60").spawn().unwrap();
        fs::write(process.get_pid_file(), format!("{}\n", unrelated.id())).unwrap();

        assert_eq!(process.get_pid().unwrap(), None);
        process.stop().unwrap();
        kill_process(Pid::from_child(&unrelated), Signal::USR1).unwrap();

        let signal = std::os::unix::process::ExitStatusExt::signal(&unrelated.wait().unwrap());
        assert_eq!(signal, Some(Signal::USR1.as_raw()));
    }

    #[test]
    fn exit_is_reported_with_the_last_log_line() {
        let (_directory, process) = create_process();
        process.spawn(&Program::new("/bin/sh", &["-c", "echo starting; echo disk full"])).unwrap();
        assert!(wait_for_exit(std::slice::from_ref(&process), KILL_TIMEOUT).unwrap());
        let message = process.ensure_running().unwrap_err().to_string();
        assert!(message.starts_with("server 0 exited: disk full"), "{message}");
    }
}
