//! Generates the bindings from the compiled `qcf-ffi`, and runs its Python and Kotlin tests on a
//! cluster.

use std::{
    env::{self, consts},
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;
use uniffi::{GenerateOptions, TargetLanguage};

use crate::harness::{TestCluster, run_program};

const TEST_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../qcf-ffi/tests");
/// Where Debian's libjna-java installs it. `JNA_JAR` names another location.
const DEFAULT_JNA_JAR: &str = "/usr/share/java/jna.jar";

#[test]
fn python_bindings_work_on_a_cluster() {
    let bindings = generate_bindings(TargetLanguage::Python);
    let script = format!("{TEST_DIRECTORY}/python/test_bindings.py");
    // This checks the script's calls against the generated signatures.
    run_program(
        Command::new("mypy")
            .args(["--strict", "--follow-imports=silent", &script])
            .current_dir(bindings.path()),
    );
    let cluster = TestCluster::launch(4);
    run_program(
        Command::new("python3")
            .arg(script)
            .env("PYTHONPATH", bindings.path())
            .env("QCF_PATH", env!("CARGO_BIN_EXE_qcf"))
            .env("CLUSTER_DIRECTORY", cluster.get_path("")),
    );
}

#[test]
fn kotlin_bindings_work_on_a_cluster() {
    let bindings = generate_bindings(TargetLanguage::Kotlin);
    let libraries = find_kotlin_home().join("lib");
    let class_path = env::join_paths([
        bindings.path().join("classes"),
        libraries.join("kotlin-stdlib.jar"),
        libraries.join("kotlinx-coroutines-core-jvm.jar"),
        env::var_os("JNA_JAR").unwrap_or(DEFAULT_JNA_JAR.into()).into(),
    ])
    .unwrap();
    run_program(
        Command::new("kotlinc")
            .args(["-J-XX:TieredStopAtLevel=1", "-J-XX:ReservedCodeCacheSize=128m"])
            .args(["-nowarn", "-d", "classes", "-classpath"])
            .arg(&class_path)
            .args(["uniffi/qcf/qcf.kt", &format!("{TEST_DIRECTORY}/kotlin/BindingsTest.kt")])
            .current_dir(bindings.path()),
    );
    let cluster = TestCluster::launch(4);
    run_program(
        Command::new("java")
            // The stack size of an iOS app's secondary threads.
            .arg("-Xss512k")
            .arg(format!("-Djna.library.path={}", bindings.path().display()))
            .arg("-classpath")
            .arg(&class_path)
            .arg("BindingsTestKt")
            .arg(cluster.get_path("")),
    );
}

#[test]
fn swift_bindings_are_generated() {
    let bindings = generate_bindings(TargetLanguage::Swift);
    let read_file = |name| fs::read_to_string(bindings.path().join(name)).unwrap();
    let source = read_file("qcf.swift");
    for function in ["registerAddress", "send", "fetch", "reply", "listInbox", "verifyReceipt"] {
        assert!(source.contains(&format!("func {function}(")), "qcf.swift lacks {function}");
    }
    assert!(read_file("qcfFFI.h").contains("uniffi_qcf_ffi_fn_method_client_fetch"));
    assert!(read_file("qcfFFI.modulemap").contains("qcfFFI.h"));
}

/// Returns a directory with the generated sources and a link to the library.
pub fn generate_bindings(language: TargetLanguage) -> TempDir {
    let file_name = format!("{}qcf_ffi{}", consts::DLL_PREFIX, consts::DLL_SUFFIX);
    // Cargo builds the library of a development dependency beside the test executable.
    let library = env::current_exe().unwrap().with_file_name(&file_name);
    let directory = tempfile::tempdir().unwrap();
    uniffi::generate(GenerateOptions {
        languages: vec![language],
        source: library.clone().try_into().unwrap(),
        out_dir: directory.path().to_owned().try_into().unwrap(),
        ..GenerateOptions::default()
    })
    .unwrap();
    std::os::unix::fs::symlink(library, directory.path().join(file_name)).unwrap();
    directory
}

fn find_kotlin_home() -> PathBuf {
    let resolve_compiler = |directory: PathBuf| directory.join("kotlinc").canonicalize().ok();
    let compiler = env::split_paths(&env::var_os("PATH").unwrap()).find_map(resolve_compiler);
    let compiler = compiler.expect("kotlinc, which .ci/install installs, is not on PATH");
    compiler.parent().and_then(Path::parent).unwrap().to_owned()
}
