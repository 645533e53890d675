//! A revoking call cuts off whoever had a copy of the profile, or had registered, when it began.

use super::*;

/// Server 0 gives its token and no shares, and server 3 is reached only after the block.
#[derive(Default)]
struct LateToken {
    has_block: AtomicBool,
}

impl Interceptor for LateToken {
    fn forward_request(&self, server: usize, request: &Request) -> bool {
        self.has_block.fetch_or(matches!(request, Request::Submit(_)), Relaxed);
        let Request::Registration(request) = request else { return true };
        match server {
            0 => !matches!(request.step, Step::CollectShares(_)),
            3 => self.has_block.load(Relaxed),
            _ => true,
        }
    }
}

/// Returns the profile of a revoking call that was killed at its first request that passes `is_lost`.
async fn interrupt_revocation(cluster: &mut Cluster, is_lost: fn(&Request) -> bool) -> User {
    let link = LostRequests::new(is_lost);
    let owner = cluster.create_intercepted_user(link.clone());
    let register = start_registration(cluster, &owner, create_revoking_options());
    let registration = cluster.spawn_client(register);
    cluster.wait_until("it reaches the step", 30_000, |_| link.lost_count.load(Relaxed) > 0).await;
    cluster.run_for(2000).await;
    registration.abort();
    assert!(cluster.run_client(TIMEOUT_MS, registration).await.is_err());
    cluster.restart_user(owner)
}

fn copy_profile(cluster: &mut Cluster, user: &User) -> User {
    let copy = cluster.create_user();
    let [source, target] = [user, &copy].map(|it| it.profile_directory.path().join("profile.db"));
    std::fs::copy(source, target).unwrap();
    cluster.restart_user(copy)
}

async fn resume_without_mail(
    cluster: &mut Cluster,
    user: &User,
    options: RegisterOptions,
) -> Result<Registered, Error> {
    let (mut codes, address) = (FixedCodes::default(), get_address());
    let register = user.register(&address, Proof::Challenge(&mut codes), &options, |_| {});
    cluster.run_client(TIMEOUT_MS, Box::pin(register)).await
}

/// journal/bugs/fixed/revocation/desk-106.md
#[test]
fn a_copy_of_a_profile_that_was_interrupted_at_any_step_gets_no_keys_of_the_revocation() {
    Setup::for_mixing(4).run(async |cluster| {
        for (index, is_lost) in REVOCATION_STEPS.into_iter().enumerate() {
            let owner = interrupt_revocation(cluster, is_lost).await;
            let copies = [(); 2].map(|()| copy_profile(cluster, &owner));
            // Before the block, the stored codes suffice.
            if index < 2 {
                resume_without_mail(cluster, &owner, create_revoking_options()).await.unwrap();
            } else {
                let result = resume_without_mail(cluster, &owner, create_revoking_options()).await;
                assert!(result.err().unwrap().to_string().contains("used up its codes"));
                revoke_others(cluster, &owner).await;
            }
            for (thief, options) in
                copies.iter().zip([create_revoking_options(), Default::default()])
            {
                let result = resume_without_mail(cluster, thief, options).await;
                assert!(
                    matches!(result, Err(Error::Register(RegisterError::CodesMissing(_)))),
                    "the copy from step {index} has registered"
                );
            }
        }
    });
}

/// journal/bugs/fixed/revocation/revoke-resume-1.md
#[test]
fn a_repeated_revocation_cuts_off_a_device_that_registered_after_the_interruption() {
    Setup::for_mixing(4).run(async |cluster| {
        let sender = cluster.create_user();
        for (index, is_lost) in REVOCATION_STEPS.into_iter().enumerate() {
            let owner = interrupt_revocation(cluster, is_lost).await;
            let (_, intruder_keys) = register_device(cluster).await;
            expect_receipt(&send_note(cluster, &sender, "meanwhile").await);
            revoke_others(cluster, &owner).await;
            let report = send_note(cluster, &sender, "later").await;
            assert!(!can_open(cluster, &intruder_keys, &report), "step {index}");
            assert_eq!(
                fetch_notes(cluster, &owner).await,
                ["meanwhile", "later"].repeat(index + 1)
            );
            assert_eq!(owner.get_profile().list_foreign_registrations().unwrap(), []);
        }
    });
}

/// An expected failure: see journal/bugs/open/revocation/desk-205.md.
#[test]
#[should_panic(expected = "the repeated call needs new codes")]
fn a_revocation_that_stops_after_its_block_continues_with_its_codes() {
    Setup::for_mixing(4).run(async |cluster| {
        let owner = interrupt_revocation(cluster, REVOCATION_STEPS[2]).await;
        let result = resume_without_mail(cluster, &owner, create_revoking_options()).await;
        assert!(result.is_ok(), "the repeated call needs new codes");
    });
}

#[test]
fn a_server_that_is_first_asked_after_the_block_replaces_one_that_withholds_its_shares() {
    Setup::for_mixing(4).run(async |cluster| {
        let owner = cluster.create_intercepted_user(Arc::new(LateToken::default()));
        revoke_others(cluster, &owner).await;
        assert_eq!(get_revocations(cluster).get_count(), 1);
    });
}

/// journal/bugs/fixed/revocation/desk-202.md
#[test]
fn a_discarded_registration_that_a_copy_of_the_profile_finishes_is_foreign() {
    Setup::for_mixing(4).run(async |cluster| {
        let link = LostRequests::new(REVOCATION_STEPS[0]);
        let owner = cluster.create_intercepted_user(link.clone());
        let register = start_registration(cluster, &owner, RegisterOptions::default());
        assert!(cluster.run_client(TIMEOUT_MS, register).await.is_err());
        let (thief, owner) = (copy_profile(cluster, &owner), cluster.restart_user(owner));
        let options = RegisterOptions { restart: true, ..RegisterOptions::default() };
        let register = start_registration(cluster, &owner, options);
        cluster.run_client(TIMEOUT_MS, register).await.unwrap();
        resume_without_mail(cluster, &thief, RegisterOptions::default()).await.unwrap();
        cluster.fetch_inbox(&owner).await;
        assert_eq!(owner.get_profile().list_foreign_registrations().unwrap().len(), 1);
    });
}
