//! One note under two spellings of its address. See journal/bugs/fixed/client/tools-308.md.

use super::{create_simulation, direct_copies::send_directly, empty_queue, queue};
use crate::{
    Draft, Recipient,
    tests::{
        simulated_mixing::MixingBehavior,
        user::{User, create_draft, get_ada, list_notes},
    },
};

#[tokio::test(start_paused = true)]
async fn note_arrives_once_however_its_address_is_spelled() {
    let mut note_counts = Vec::new();
    for is_sent_directly in [false, true] {
        let simulation = create_simulation();
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        let recipient = Recipient::Address { address: " Ada@News.example".into(), is_named: false };
        queue(&source, &Draft::new(recipient, "once"));
        let draft = create_draft("once");
        match is_sent_directly {
            true => _ = send_directly(&simulation, &source, &draft, MixingBehavior::Honest).await,
            false => _ = queue(&source, &draft),
        }
        empty_queue(&simulation, &source).await;
        note_counts.push(list_notes(&ada.fetch_fresh().await).len());
    }
    assert_eq!(note_counts, [1, 1]);
}
