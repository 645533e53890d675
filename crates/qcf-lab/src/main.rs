fn main() -> std::process::ExitCode {
    qcf_lab::commands::run(std::env::args_os().collect())
}
