//! The `qcf` binary.

fn main() -> std::process::ExitCode {
    qcf::cli::run(std::env::args_os())
}
