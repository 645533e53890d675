//! Writes the seed inputs of `src/seeded/` to `corpus/`, and checks that each passes verification.

use std::{fs, io, path::Path};

use qcf_fuzz::seeded::{envelope, master_dealing, mixing_dealing, mixing_proof, revocation};

fn main() -> io::Result<()> {
    write_seeds("envelope", envelope::list_seeds(), envelope::check_input)?;
    write_seeds("master_dealing", master_dealing::list_seeds(), master_dealing::check_input)?;
    write_seeds("mixing_dealing", mixing_dealing::list_seeds(), mixing_dealing::check_input)?;
    write_seeds("mixing_proof", mixing_proof::list_seeds(), mixing_proof::check_input)?;
    write_seeds("revocation", revocation::list_seeds(), revocation::check_input)
}

fn write_seeds(
    target: &str,
    seeds: Vec<Vec<u8>>,
    check_input: fn(&[u8]) -> bool,
) -> io::Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&directory)?;
    for (index, seed) in seeds.iter().enumerate() {
        assert!(check_input(seed), "seed {index} of {target} fails verification");
        fs::write(directory.join(format!("seed-{index}")), seed)?;
    }
    Ok(())
}
