use qcf_mail::inbound::{ServerOptions, load_tls_acceptor};

use crate::{programs::Workspace, support::*};

const SEND_SCRIPT: &str = r"
import smtplib, ssl, sys
with smtplib.SMTP('127.0.0.1', int(sys.argv[1]), 'client.example') as client:
    client.starttls(context=ssl.create_default_context(cafile='certificate.pem'))
    client.ehlo()
    client.mail('a@client.example')
    client.rcpt('b@news.example')
    assert client.data(b'x' * 5_000_000)[0] == 552
    client.sendmail('a@client.example', 'j\u00f6rg@news.example', b'A: b\r\n\r\n.\r\n', ['SMTPUTF8'])
";

#[tokio::test]
async fn python_smtplib_delivers_over_starttls() {
    let workspace = Workspace::create();
    let [certificate, key] = ["certificate.pem", "key.pem"].map(|name| workspace.get_path(name));
    let tls = Some(load_tls_acceptor(&certificate, &key).unwrap());
    let (address, recorder) = start_recorder(ServerOptions { tls, ..Default::default() }, 0).await;
    let send = move || workspace.run("python3 -c", &[SEND_SCRIPT, &address.port().to_string()]);
    tokio::task::spawn_blocking(send).await.unwrap();
    let mails = recorder.mails.lock();
    assert_eq!(mails[0].recipients, [parse_address("j\u{f6}rg@news.example")]);
    assert_eq!(mails[0].message, b"A: b\r\n\r\n.\r\n");
}
