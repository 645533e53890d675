//! Prints the identity key of one period in hexadecimal, for the verifier of `docs/auditing.md`.
//!
//! Usage: `export_key PROFILE_DIRECTORY PERIOD`, with the passphrase in `QCF_PASSPHRASE`.

use std::{env, error::Error};

use qcf_client::Profile;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [directory, period] = &arguments[..] else {
        return Err("usage: export_key PROFILE_DIRECTORY PERIOD".into());
    };
    let profile = Profile::open(directory, env::var("QCF_PASSPHRASE").ok().as_deref())?;
    let key = profile.export_identity_key(period.parse()?)?;
    println!("{}", hex::encode(key.ok_or("the profile has no key for this period")?.as_bytes()));
    Ok(())
}
