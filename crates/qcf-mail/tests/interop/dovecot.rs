use std::{
    collections::BTreeSet,
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
};

use qcf_mail::{
    TlsMode,
    read::imap::{ImapConfig, ImapCredential, ImapError, ImapReader},
};
use tokio::net::TcpStream;

use crate::{
    programs::{Workspace, find_free_ports},
    support::{build_challenge, build_code},
};

/// Writes a Dovecot 2.3 configuration that works for root and for an ordinary user.
fn write_configuration(workspace: &Workspace, plain_port: u16, tls_port: u16) {
    let get_name = |command| String::from_utf8(workspace.run(command, &[])).unwrap();
    let names = [get_name("id -un"), get_name("id -gn")];
    let (user, group) = match names[0].trim() {
        "root" => ("nobody", "nogroup"),
        user => (user, names[1].trim()),
    };
    let root = workspace.get_root().display();
    let text = format!(
        "protocols = imap
listen = 127.0.0.1
base_dir = {root}/run
state_dir = {root}/state
log_path = /dev/stderr
info_log_path = /dev/null
default_login_user = {user}
default_internal_user = {user}
default_internal_group = {group}
first_valid_uid = 1
auth_failure_delay = 0
mailbox_list_index = no
auth_mechanisms = plain xoauth2
ssl_cert = <{root}/certificate.pem
ssl_key = <{root}/key.pem
mail_location = maildir:{root}/mail
passdb {{\n driver = static\n args = password=secret\n}}
userdb {{\n driver = static\n args = uid={user} gid={group} home={root}/mail\n}}
namespace inbox {{\n inbox = yes\n mailbox Spam {{\n special_use = \\Junk\n }}\n}}
service anvil {{\n chroot =\n}}
service imap-login {{
 chroot =
 inet_listener imap {{\n port = {plain_port}\n }}
 inet_listener imaps {{\n port = {tls_port}\n }}
}}
"
    );
    fs::write(workspace.get_path("dovecot.conf"), text).unwrap();
    fs::set_permissions(workspace.get_root(), Permissions::from_mode(0o755)).unwrap();
    workspace.run(
        "mkdir -p mail/new mail/cur mail/tmp mail/.Spam/new mail/.Spam/cur mail/.Spam/tmp",
        &[],
    );
    workspace.run("chown -R", &[user, "mail"]);
    workspace.run("cp -a mail/.Spam empty", &[]);
}

#[tokio::test]
async fn codes_are_read_from_dovecot() {
    let workspace = Workspace::create();
    let [plain_port, tls_port] = find_free_ports();
    write_configuration(&workspace, plain_port, tls_port);
    let store = |name: &str, message: &[u8]| fs::write(workspace.get_path(name), message).unwrap();
    store("mail/new/1.a", &build_challenge(0));
    store("mail/.Spam/new/2.a", &build_challenge(1));
    store(
        "mail/new/3.a",
        format!("Subject: private\r\n\r\n{}", build_code(9).to_text()).as_bytes(),
    );
    let ports = [plain_port, tls_port];
    let _server = workspace.start_server("/usr/sbin/dovecot -F -c dovecot.conf", &ports).await;
    let build_config = |tls, port| ImapConfig {
        host: "127.0.0.1".into(),
        port,
        tls,
        ca_file: Some(workspace.get_path("certificate.pem")),
        username: "ada".into(),
        credential: ImapCredential::Password("secret".to_owned().into()),
        folders: Vec::new(),
    };

    let mut readers = Vec::new();
    for (tls, port) in [
        (TlsMode::Implicit, tls_port),
        (TlsMode::Starttls, plain_port),
        (TlsMode::None, plain_port),
    ] {
        let mut reader = connect(&build_config(tls, port)).await.unwrap();
        assert_eq!(reader.read_new_codes().await.unwrap(), [build_code(0), build_code(1)].into());
        assert!(reader.read_new_codes().await.unwrap().is_empty());
        readers.push(reader);
    }
    store("mail/new/4.a", &build_challenge(2));
    assert_eq!(readers[0].read_new_codes().await.unwrap(), [build_code(2)].into());
    assert!(
        workspace.get_path("mail/new/1.a").try_exists().unwrap(),
        "the message must stay unread"
    );

    let build_default = || build_config(TlsMode::Implicit, tls_port);
    for (directory, server_index) in [(".Junk", 3), (".R&AOk-daction &- tips", 4)] {
        workspace.run("cp -a empty", &[&format!("mail/{directory}")]);
        store(&format!("mail/{directory}/new/5.a"), &build_challenge(server_index));
    }
    assert_eq!(readers[0].read_new_codes().await.unwrap(), [build_code(3)].into());
    for folder in ["Rédaction & tips", "Re\u{301}daction & tips"] {
        let config = ImapConfig { folders: vec![folder.into()], ..build_default() };
        let codes = connect(&config).await.unwrap().read_new_codes().await.unwrap();
        assert_eq!(codes, (0..=4).map(build_code).collect());
    }

    // Dovecot closes the connection at a message that it cannot read.
    let config = build_default();
    let mut reader = connect(&config).await.unwrap();
    reader.read_new_codes().await.unwrap();
    for (name, server_index) in [("new/6.a", 6), ("new/7.a", 7), (".Spam/new/8.a", 8)] {
        store(&format!("mail/{name}"), &build_challenge(server_index));
    }
    readers[0].read_new_codes().await.unwrap();
    workspace.run("chmod 0 mail/new/6.a", &[]);
    let (mut codes, mut failure_count) = (BTreeSet::new(), 0);
    for _ in 0..8 {
        match reader.read_new_codes().await {
            Ok(new_codes) => codes.extend(new_codes),
            Err(_) => {
                failure_count += 1;
                reader.reconnect(&config, dial_server(&config)).await.unwrap();
            }
        }
    }
    assert!(failure_count > 0);
    assert_eq!(codes, [7, 8].map(build_code).into());

    let config = ImapConfig { host: "localhost".into(), ..build_default() };
    assert!(matches!(connect(&config).await, Err(ImapError::Tls(_))));
    let config = ImapConfig { folders: vec!["Absent".into()], ..build_default() };
    assert!(matches!(connect(&config).await, Err(ImapError::UnknownFolder(_))));
    let credential = ImapCredential::Token("secret".to_owned().into());
    connect(&ImapConfig { credential, ..build_default() }).await.unwrap();
    let config = ImapConfig { ca_file: None, ..build_default() };
    assert!(matches!(connect(&config).await, Err(ImapError::Tls(_))));
    let config = ImapConfig {
        credential: ImapCredential::Password("wrong".to_owned().into()),
        ..build_default()
    };
    assert!(matches!(connect(&config).await, Err(ImapError::LoginRefused)));
}

async fn connect(config: &ImapConfig) -> Result<ImapReader, ImapError> {
    ImapReader::connect(config, dial_server(config)).await
}

async fn dial_server(config: &ImapConfig) -> io::Result<TcpStream> {
    TcpStream::connect((config.host.as_str(), config.port)).await
}
