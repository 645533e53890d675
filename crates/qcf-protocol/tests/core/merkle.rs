use proptest::prelude::*;
use qcf_protocol::{
    Digest, Frontier,
    mailbox::split_into_pages,
    merkle::{PartialTree, Tree, compute_root, hash_leaf, list_proof_subtrees},
};

fn create_leaves(count: u64) -> Vec<Digest> {
    (0..count).map(|index| hash_leaf(&index.to_le_bytes())).collect()
}

fn get_slice(leaves: &[Digest], range: std::ops::Range<u64>) -> &[Digest] {
    &leaves[range.start as usize..range.end as usize]
}

#[test]
fn the_root_of_the_certificate_transparency_test_tree_matches() {
    let inputs = [
        "",
        "00",
        "10",
        "2021",
        "3031",
        "40414243",
        "5051525354555657",
        "606162636465666768696a6b6c6d6e6f",
    ];
    let leaves = inputs.map(|input| hash_leaf(&hex::decode(input).unwrap()));
    assert_eq!(
        compute_root(&leaves).to_string(),
        "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
    );
}

proptest! {
    #![proptest_config(crate::get_seeded_config())]

    #[test]
    fn frontier_and_tree_agree_with_the_definition(size in 1..300u64, changed in any::<prop::sample::Index>()) {
        let mut leaves = create_leaves(size);
        let mut frontier = Frontier::default();
        leaves.iter().for_each(|leaf| frontier.push(*leaf));
        prop_assert_eq!(frontier.compute_root(), compute_root(&leaves));
        prop_assert_eq!(Frontier::build(size, |subtree| Ok::<_, ()>(compute_root(get_slice(&leaves, subtree)))), Ok(frontier));

        let (mut tree, index) = (Tree::new(leaves.clone()), changed.index(size as usize));
        leaves[index] = hash_leaf(b"changed");
        tree.update([(index, leaves[index])]);
        prop_assert_eq!(tree.get_root(), compute_root(&leaves));
        prop_assert_eq!(tree.prove_leaf(index as u64).compute_root(leaves[index]), Ok(tree.get_root()));
    }

    #[test]
    fn a_range_proof_holds_only_for_its_leaves_at_their_positions(start in 0..100u64, count in 1..100u64, rest in 0..100u64) {
        let (end, size) = (start + count, start + count + rest);
        let leaves = create_leaves(size);
        let (root, range) = (compute_root(&leaves), get_slice(&leaves, start..end));
        let proof: Vec<_> = list_proof_subtrees(size, &(start..end)).into_iter().map(|subtree| compute_root(get_slice(&leaves, subtree))).collect();
        let is_valid = |start, range: &[Digest], proof: &[Digest]| PartialTree::new(size, start, range, proof).and_then(|tree| tree.verify(&root)).is_ok();
        prop_assert!(is_valid(start, range, &proof));
        prop_assert!(!is_valid(start + 1, range, &proof));
        prop_assert!(!is_valid(start, &range[1..], &proof));
        prop_assert!(!is_valid(start, &[&range[1..], &[root]].concat(), &proof));
        prop_assert!(!is_valid(start, range, &[&proof[..], &[root]].concat()));
        let path = PartialTree::new(size, start, range, &proof).unwrap().prove_leaf(end - 1);
        prop_assert!(is_valid(end - 1, &range[range.len() - 1..], &path));
    }

    #[test]
    fn arbitrary_sizes_and_positions_never_panic(size: u64, start: u64, proof_length in 0..70usize) {
        let (leaves, proof) = (create_leaves(2), create_leaves(proof_length as u64));
        prop_assert!(PartialTree::new(size, start, &leaves, &proof).and_then(|tree| tree.verify(&leaves[0])).is_err());
    }

    #[test]
    fn pages_cover_a_range_and_cross_no_boundary(start in 0..2000u64, count in 0..2000u64) {
        let pages: Vec<_> = split_into_pages(start..start + count).collect();
        prop_assert!(pages.iter().all(|page| page.start / 256 == (page.end - 1) / 256));
        prop_assert!(pages.into_iter().flatten().eq(start..start + count));
    }
}
