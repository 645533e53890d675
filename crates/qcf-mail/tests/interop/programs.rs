//! Running third-party programs.

use std::{
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::Duration,
};

use tempfile::TempDir;
use tokio::net::TcpStream;

/// A directory with `certificate.pem`, for localhost, and its `key.pem`. The certificate is its own
/// CA, like that of Proton Bridge.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn create() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        workspace.run(
            "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=localhost \
             -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:TRUE \
             -keyout key.pem -out certificate.pem",
            &[],
        );
        workspace
    }

    pub fn get_root(&self) -> &Path {
        self.0.path()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.get_root().join(name)
    }

    /// Runs the words of `command_line`, then `arguments`, and returns the standard output.
    pub fn run(&self, command_line: &str, arguments: &[&str]) -> Vec<u8> {
        let output = self.build_command(command_line).args(arguments).output();
        let output = output.unwrap_or_else(|error| panic!("{command_line}: {error}"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    /// Starts a server, and waits until it listens on all `ports`.
    pub async fn start_server(&self, command_line: &str, ports: &[u16]) -> Server {
        let child = self.build_command(command_line).spawn();
        let mut server = Server(child.unwrap_or_else(|error| panic!("{command_line}: {error}")));
        for &port in ports {
            while TcpStream::connect(("127.0.0.1", port)).await.is_err() {
                assert_eq!(server.0.try_wait().unwrap(), None, "{command_line} exited");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        server
    }

    fn build_command(&self, command_line: &str) -> Command {
        let mut words = command_line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.get_root());
        command
    }
}

/// Ends its process when dropped.
pub struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        // SIGTERM lets Dovecot end its own children.
        let _ = Command::new("sh").arg("-c").arg(format!("kill {}", self.0.id())).status();
        let _ = self.0.wait();
    }
}

pub fn find_free_ports<const COUNT: usize>() -> [u16; COUNT] {
    let listeners = [(); COUNT].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    listeners.map(|listener| listener.local_addr().unwrap().port())
}
