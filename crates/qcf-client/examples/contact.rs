//! Sends a request and waits for its reply, as a source's app would.
//!
//! ```text
//! qcf cluster up --dir /tmp/cluster --servers 4
//! cargo run -p qcf-client --example contact -- /tmp/cluster/network.toml /tmp/source ada@news.example Hello
//! ```

use std::{env, error::Error, fs, future, time::Duration};

use qcf_client::{
    Address, Client, Draft, MessageKind, Network, Outcome, Profile, Recipient, SendOptions,
    WatchEvent,
};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [network_file, profile_directory, recipient, note] = arguments.as_slice() else {
        return Err("usage: contact NETWORK_FILE PROFILE_DIRECTORY ADDRESS NOTE".into());
    };
    let network = Network::parse(&fs::read_to_string(network_file)?)?;
    let client = Client::open(network, Profile::open(profile_directory, None)?)?;

    // A misspelled address gets a receipt too, so show the user the canonical form.
    let recipient = Address::parse(recipient)?;
    println!("sending to {}", recipient.as_str());
    if let Some(warning) = client.get_privacy_warning() {
        println!("warning: {warning}");
    }
    let address = recipient.as_str().to_owned();
    let draft = Draft::new(Recipient::Address { address, is_named: false }, note);
    let options = SendOptions::default().with_progress(|progress| println!("{progress}"));
    match client.send_with_options(&draft, &options, future::pending()).await?.outcome {
        Outcome::Saved(receipt) => println!("saved with id {}", receipt.compute_record_id()),
        Outcome::Refused(reason) => return Err(reason.into()),
        Outcome::Unknown(cause) => println!("{cause}; the watch below collects the receipt"),
        Outcome::Unresolvable => println!("no receipt will come; it may or may not have arrived"),
    }

    // The watch continues after a reply: stopping would tell the servers which record it was.
    println!("waiting for replies; Ctrl-C stops");
    let Err(error) = client
        .watch(Duration::from_secs(5), |event| {
            let WatchEvent::Messages(messages) = event else { return };
            for message in messages {
                if let MessageKind::Reply { request_id, .. } = message.kind {
                    println!("reply to {request_id}: {:?}", message.note);
                }
            }
        })
        .await;
    Err(error.into())
}
