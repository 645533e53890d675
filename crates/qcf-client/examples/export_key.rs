//! Prints the identity key of one period in hexadecimal, for the verifier of `docs/reference/auditing.md`.
//!
//! After a revocation it is that of the latest generation, which goes to standard error.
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
    let period = period.parse()?;
    let mut key = profile.export_identity_key(period)?;
    let mut later_keys = profile.export_generation_keys()?.into_iter();
    if let Some((_, generation, later_key)) = later_keys.rfind(|it| it.0 == period) {
        eprintln!("--generation {}:{}", generation.time_s, generation.nonce);
        key = Some(later_key);
    }
    println!("{}", hex::encode(key.ok_or("the profile has no key for this period")?.as_bytes()));
    Ok(())
}
