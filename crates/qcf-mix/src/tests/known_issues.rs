//! Open bugs. Each test states the right result, and is expected to fail.

use std::fs;

use tempfile::tempdir;

use super::*;

#[test]
#[should_panic(expected = "known-8")]
fn restored_exit_does_not_release_a_slot_again() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.upload_envelopes(&route, 1);
    let exit_directory = directory.path().join("exit");
    let key_file = fs::read(exit_directory.join("key-0")).unwrap();
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    fixture.save_release(&route.exit.list_releases()[0]).unwrap();
    drop(route);

    fs::remove_file(exit_directory.join("release-0")).unwrap();
    fs::write(exit_directory.join("key-0"), key_file).unwrap();
    let route = fixture.open_route(directory.path()).unwrap();
    let _ = fixture.send_batch(&route, &batch);
    assert!(route.exit.list_releases().is_empty(), "known-8: the slot has a second release");
}
