//! The protocol of mirrors keeps its promises, and needs each of its rules. That of release 0.4.0 has its bugs.

use clap::ValueEnum;
use paddock_model::mirror::Kind::*;
use paddock_model::mirror::{Breach, Flaw, Kind, Protocol, Search};

const SEEDS: u64 = 50_000;

#[test]
fn the_protocol_breaks_no_promise_in_long_runs() {
    assert_eq!(Search::new(Protocol::Present, None).draw(0..10_000).next().map(|it| it.to_string()), None);
}

#[test]
fn an_upgrade_breaks_no_promise_in_long_runs() {
    assert_eq!(Search::new(Protocol::Upgrade, None).draw(0..5000).next().map(|it| it.to_string()), None);
}

#[test]
fn the_search_of_an_upgrade_finds_flaws_too() {
    for flaw in
        [Flaw::OpensWithoutPermit, Flaw::SilentInSplit, Flaw::RejoinKeepsNothing, Flaw::DatesByArrival]
    {
        let found = Search::new(Protocol::Upgrade, Some(flaw)).draw(0..SEEDS).next();
        assert!(found.is_some(), "{flaw:?} does no harm");
    }
}

#[test]
fn no_single_act_breaks_a_promise_whatever_the_runners_see() {
    let states = Search::new(Protocol::Present, None).visit_all(1).unwrap();
    assert!(states > 1000, "the model reaches only {states} states");
}

#[test]
fn finishing_a_move_and_calling_it_off_exclude_each_other_in_every_order_of_their_steps() {
    let kinds = vec![Demote, Promote, Pause];
    let search = Search { kinds, ..Search::new(Protocol::Present, None) };
    let states = search.visit_all_after_demotion(2).unwrap();
    assert!(states > 1000, "the model reaches only {states} states");
    let found =
        Search { flaw: Some(Flaw::ReadsPermitOnce), ..search }.visit_all_after_demotion(2).unwrap_err();
    assert_eq!(found.breach, Breach::OpenAtBothSites);
}

#[test]
fn each_flaw_breaks_a_promise() {
    for &flaw in Flaw::value_variants() {
        let mut search = Search::new(Protocol::Present, Some(flaw));
        // Among all kinds, these are too rare for a quick test.
        match flaw {
            Flaw::TrustsOlderNotes => search.kinds = vec![ForcePromote, Remove, Pause, OldListing],
            Flaw::IgnoresVersion | Flaw::ReadsPermitOnce => {
                search.kinds = vec![Write, Demote, Promote, Pause]
            }
            Flaw::WritesPermitsAgain => search.kinds = vec![Demote, Promote, Pause, CutListing],
            Flaw::PromotesPartOfGroup | Flaw::FollowsAsIfWhole => {
                search.kinds = vec![Write, Make, Remove, Demote, Promote]
            }
            _ => {}
        }
        let found = search.draw(0..SEEDS).next().unwrap_or_else(|| panic!("{flaw:?} does no harm"));
        println!("{flaw:?}: {found}");
    }
}

/// The search knows only the kinds of event, and must come upon the story by itself.
fn release_has_bug(kinds: &[Kind], breach: Breach, story: &str) {
    let search =
        Search { protocol: Protocol::Released, flaw: None, kinds: kinds.to_vec(), sought: Some(breach) };
    let found = search.draw(0..SEEDS).find(|it| it.story() == story);
    println!("{}", found.unwrap_or_else(|| panic!("no run has given {story}")));
}

#[test]
fn the_release_loses_a_disk_that_has_replaced_a_demoted_one() {
    let story = "A Demote, A Remove, A Make, A Write, A Demote, B Promote";
    release_has_bug(&[Write, Make, Remove, Demote, Promote], Breach::PromotionLacksWrite, story);
}

#[test]
fn the_release_hides_a_forced_promotion_from_a_source_that_has_called_a_move_off() {
    let story = "A Demote, A Promote, B ForcePromote LostStore";
    release_has_bug(&[Demote, Promote, ForcePromote, LostStore], Breach::HiddenSplit, story);
}

#[test]
fn the_release_hands_a_snapshot_to_another_project() {
    let story = "A Snapshot, A Demote, B Promote, B Remove, B Make";
    release_has_bug(&[Snapshot, Make, Remove, Demote, Promote], Breach::DataChangesProject, story);
}

#[test]
fn the_release_cannot_rejoin_with_a_disk_that_was_made_anew() {
    let story = "A Demote, A Remove, A Make, B Promote, A Rejoin";
    release_has_bug(&[Make, Remove, Demote, Promote], Breach::SplitNeverEnds, story);
}

#[test]
fn the_release_never_ends_a_group_after_a_promotion_was_taken_back() {
    let story = "B ForcePromote, B ForceRejoin, A Remove";
    release_has_bug(&[Remove, ForcePromote, ForceRejoin], Breach::Stuck, story);
}

#[test]
fn the_release_opens_a_group_at_both_sites_after_a_cut_listing() {
    let story = "A Demote, B Promote, A Promote CutListing";
    release_has_bug(&[Demote, Promote, CutListing], Breach::OpenAtBothSites, story);
}

#[test]
fn the_release_opens_old_data_after_an_old_listing() {
    let story = "A Demote, A Promote, A Write, A Demote, B Promote OldListing";
    release_has_bug(&[Write, Demote, Promote, OldListing], Breach::PromotionLacksWrite, story);
}

#[test]
fn the_release_dates_a_last_point_by_its_arrival() {
    release_has_bug(&[Write, Demote, Promote], Breach::TimeTooLate, "A Demote, A Promote, A Write");
}

#[test]
fn the_release_overwrites_a_renamed_disk_s_standby_with_another_group_s_disk() {
    release_has_bug(&[Rename, Make], Breach::StandbyLosesItsPoint, "A Rename, A Make");
}
