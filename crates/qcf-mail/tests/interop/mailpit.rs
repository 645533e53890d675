use std::fs;

use qcf_mail::{
    TlsMode,
    outbound::{SendError, SmtpClient, SmtpConfig},
    read::read_codes_from_file,
};

use crate::{
    programs::{Workspace, find_free_ports},
    support::{build_challenge, build_code, parse_address},
};

#[tokio::test]
async fn mailpit_accepts_challenges_over_tls_with_authentication() {
    for (tls, flag) in [(TlsMode::Starttls, "starttls"), (TlsMode::Implicit, "tls")] {
        let workspace = Workspace::create();
        let files = [("users", "qcf:secret\n"), ("right", "secret\r\n"), ("wrong", "other\n")];
        for (name, text) in files {
            fs::write(workspace.get_path(name), text).unwrap();
        }
        let [port, http_port] = find_free_ports();
        let command_line = format!(
            "mailpit --quiet --disable-version-check --smtp-disable-rdns --database mail.db \
             --smtp 127.0.0.1:{port} --listen 127.0.0.1:{http_port} --smtp-auth-file users \
             --smtp-tls-cert certificate.pem --smtp-tls-key key.pem --smtp-require-{flag} \
             --smtp-allowed-recipients @news.example$"
        );
        let _server = workspace.start_server(&command_line, &[port, http_port]).await;
        let config = SmtpConfig {
            host: "127.0.0.1".into(),
            port,
            tls,
            ca_file: Some(workspace.get_path("certificate.pem")),
            username: Some("qcf".into()),
            password_file: Some(workspace.get_path("right")),
            ..SmtpConfig::default()
        };
        let wrong_password = Some(workspace.get_path("wrong"));
        for (config, recipient, expected) in [
            (config.clone(), "j\u{f6}rg@news.example", Ok(())),
            (config.clone(), "ada@other.example", Err(SendError::Refused(550))),
            (SmtpConfig { ca_file: None, ..config.clone() }, "a@news.example", Err(SendError::Tls)),
            (
                SmtpConfig { password_file: wrong_password, ..config },
                "ada@news.example",
                Err(SendError::Authentication),
            ),
        ] {
            let client = SmtpClient::new(&config, "s.example").unwrap();
            let (sender, recipient) = (parse_address("qcf@s.example"), parse_address(recipient));
            assert_eq!(client.send(&sender, &recipient, &build_challenge(9)).await, expected);
        }
        workspace.run("mailpit dump --database mail.db dump", &[]);
        let files: Vec<_> = fs::read_dir(workspace.get_path("dump")).unwrap().collect();
        let [Ok(file)] = files.as_slice() else { panic!("expected one message: {files:?}") };
        assert_eq!(read_codes_from_file(&file.path()).unwrap(), [build_code(9)].into());
    }
}
