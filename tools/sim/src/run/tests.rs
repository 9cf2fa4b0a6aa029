//! Runs whose only fault is beyond the fault model. They show that it excuses no more than it must.

use super::Run;
use crate::host::Media;
use crate::{Feature, Features, Work};

/// Short runs with the snapshot load.
fn runs() -> impl Iterator<Item = Run> {
    let slow = [Feature::SmallStores, Feature::Streams, Feature::LongFaultPhase, Feature::ManyDrives];
    let fits = move |drawn: Features| drawn.has(Feature::Snapshots) && !slow.iter().any(|&it| drawn.has(it));
    (0..).filter(move |&seed| fits(Features::of(seed))).map(|seed| Run::new(seed, None, None).unwrap())
}

fn work(run: &mut Run) {
    run.advance(run.world.now() + run.fault_phase).unwrap();
}

#[test]
fn an_accepted_loss_changes_no_snapshot_outside_its_slots() {
    let mut losses = 0;
    for mut run in runs().filter(|run| run.world.setup.nodes >= 5).take(24) {
        work(&mut run);
        work(&mut run);
        let world = &mut run.world;
        let (_, [first, second, _]) = world.head().slots().next().unwrap();
        for host in [first, second].map(|drive| world.host_with(drive)) {
            let blank = Media::blank(&mut world.rng, 1, &world.setup);
            assert!(world.replace_media(host, blank, false));
        }
        run.heal_and_check().unwrap();
        losses += run.world.totals.count(Work::StallsForLoss);
    }
    assert!(losses >= 12, "only {losses} losses were accepted");
}

#[test]
fn a_lost_block_fails_no_read_of_what_was_written_after_it() {
    let mut losses = 0;
    for mut run in runs().filter(|run| run.world.setup.nodes == 3).take(24) {
        work(&mut run);
        let (drives, world) = (run.world.drives(), &mut run.world);
        for _ in 0..8 {
            world.corrupt_block(drives[0], &drives[1..]);
        }
        for &drive in &drives {
            world.scrub(drive);
        }
        work(&mut run);
        losses += usize::from(run.world.head().lost_blocks().next().is_some());
    }
    assert!(losses >= 8, "only {losses} runs have lost a block");
}
