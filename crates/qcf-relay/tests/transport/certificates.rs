//! A certificate authority for tests, with an intermediate certificate as public ones have.

use std::{fs, path::PathBuf, sync::LazyLock};

use qcf_relay::RelayConfig;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd,
};

use crate::harness::Cluster;

/// Every client of this process trusts it.
pub static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| {
    let (authority, file) = (Authority::new(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, authority.root.pem()).unwrap();
    qcf_channel::trust_authorities(file.path()).unwrap();
    authority
});

pub struct Authority {
    pub root: CertifiedIssuer<'static, KeyPair>,
    intermediate: CertifiedIssuer<'static, KeyPair>,
}

/// In PEM.
pub struct Certificate {
    pub chain: String,
    pub key: String,
}

impl Authority {
    pub fn new() -> Self {
        let create_parameters = || {
            let mut parameters = CertificateParams::default();
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            parameters
                .distinguished_name
                .push(DnType::CommonName, rand::random::<u64>().to_string());
            parameters
        };
        let generate_key = || KeyPair::generate().unwrap();
        let root = CertifiedIssuer::self_signed(create_parameters(), generate_key()).unwrap();
        let intermediate = CertifiedIssuer::signed_by(create_parameters(), generate_key(), &root);
        Self { intermediate: intermediate.unwrap(), root }
    }

    pub fn issue_certificate(&self, name: &str, expiry_year: i32) -> Certificate {
        self.issue_until(name, date_time_ymd(expiry_year, 1, 1).into())
    }

    pub fn issue_until(&self, name: &str, expiry: std::time::SystemTime) -> Certificate {
        let (mut parameters, key) =
            (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
        parameters.not_after = expiry.into();
        let leaf = parameters.signed_by(&key, &self.intermediate).unwrap();
        Certificate { chain: leaf.pem() + &self.intermediate.pem(), key: key.serialize_pem() }
    }

    /// Returns a certificate for `localhost` until 3000, whose intermediate expires in `expiry_year`.
    pub fn issue_with_new_intermediate(&self, expiry_year: i32) -> Certificate {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(expiry_year, 1, 1);
        parameters.distinguished_name.push(DnType::CommonName, "intermediate");
        let intermediate =
            CertifiedIssuer::signed_by(parameters, KeyPair::generate().unwrap(), &self.root);
        let (intermediate, key) = (intermediate.unwrap(), KeyPair::generate().unwrap());
        let mut parameters = CertificateParams::new(["localhost".into()]).unwrap();
        parameters.not_after = date_time_ymd(3000, 1, 1);
        let leaf = parameters.signed_by(&key, &intermediate).unwrap();
        Certificate { chain: leaf.pem() + &intermediate.pem(), key: key.serialize_pem() }
    }
}

impl Certificate {
    /// Writes it beside the relay's key, and returns the paths of the chain and the key.
    pub fn write_files(&self, config: &RelayConfig) -> [PathBuf; 2] {
        [("chain.pem", &self.chain), ("key.pem", &self.key)].map(|(extension, text)| {
            let path = config.key_file.with_extension(extension);
            fs::write(&path, text).unwrap();
            path
        })
    }
}

/// Prepares one relay that has `certificate` and is listed by a URL at `localhost`.
pub fn prepare_cluster(certificate: &Certificate) -> Cluster {
    let mut cluster = Cluster::prepare(1);
    let config = &mut cluster.relay_configs[0];
    [config.certificate_file, config.certificate_key_file] =
        certificate.write_files(config).map(Some);
    cluster.relay_entries[0].address = format!("https://localhost:{}/tips", config.listen.port());
    cluster
}
