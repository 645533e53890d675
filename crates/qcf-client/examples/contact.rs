//! Sends a request and waits for its reply, as a source's app would.
//!
//! ```text
//! qcf cluster up --dir /tmp/cluster --servers 4
//! cargo run -p qcf-client --example contact -- /tmp/cluster/network.toml /tmp/source ada@news.example Hello
//! ```

use std::{env, error::Error, fs, time::Duration};

use qcf_client::{Address, Client, MessageKind, Network, Note, Outcome, Profile, WatchEvent};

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
    match client.send(&recipient, &Note::new(note)?).await?.outcome {
        Outcome::Saved(receipt) => println!("saved with id {}", receipt.compute_record_id()),
        Outcome::Refused(reason) => return Err(reason.into()),
        Outcome::Unknown(_) | Outcome::Unresolvable => {
            println!("unknown; `Client::resolve_outbox` tells later")
        }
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
