//! Admission control: which requests a worker takes now, and which it leaves waiting in their sockets or rings.
//!
//! Memory is budgeted at three levels: client, disk and worker. A request is admitted while all three are
//! under their limit, whatever its own size. So a limit is exceeded by one request at most, and a stream of
//! small requests never starves a large one. Every disk also has a small reserve that it may use when the
//! worker's budget is exhausted, by the same rule, so that no number of stalled disks can block a healthy one.
//!
//! A disk also has a quota of work for each turn of the worker's loop, however many clients it has, because
//! the worker's other disks wait for that turn to end.

use crate::RequestCost;

const MAX_CLIENT_BYTES: usize = 16 << 20;
/// More than one connection can hold, so that it takes several stalled ones to block the disk's others. The worker
/// then hangs up on them.
const MAX_DISK_BYTES: usize = 64 << 20;
const MAX_WORKER_BYTES: usize = 256 << 20;
const DISK_RESERVE_BYTES: usize = 2 << 20;
const MAX_DISK_REQUESTS_PER_TURN: usize = 256;
const MAX_DISK_BYTES_PER_TURN: usize = 4 << 20;

/// The memory held by all the requests of one worker.
#[derive(Debug, Default)]
pub(crate) struct WorkerBudget {
    held_bytes: usize,
    turn: u64,
    /// In this turn, a request was deferred only because its disk had used up its quota.
    has_hit_quota: bool,
}

/// The memory held by the requests of one disk, and how much of its quota the disk has used.
#[derive(Debug, Default)]
pub(crate) struct DiskBudget {
    held_bytes: usize,
    admitted: Admitted,
}

/// What was admitted for one disk in one turn.
#[derive(Debug, Default)]
struct Admitted {
    turn: u64,
    requests: usize,
    bytes: usize,
}

/// The memory held by the requests of one client.
#[derive(Debug, Default)]
pub(crate) struct ClientBudget {
    held_bytes: usize,
}

/// The three budgets to which one client's requests are charged.
pub(crate) struct Budgets<'a> {
    pub(crate) worker: &'a mut WorkerBudget,
    pub(crate) disk: &'a mut DiskBudget,
    pub(crate) client: &'a mut ClientBudget,
}

impl WorkerBudget {
    pub(crate) fn begin_turn(&mut self) {
        self.turn += 1;
        self.has_hit_quota = false;
    }

    /// If so, the next turn must begin without waiting for an event, since only a new turn renews the quota.
    pub(crate) fn has_hit_quota(&self) -> bool {
        self.has_hit_quota
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.held_bytes >= MAX_WORKER_BYTES
    }
}

impl DiskBudget {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.held_bytes >= MAX_DISK_BYTES
    }

    /// Whether these clients alone hold all of a disk's memory.
    pub(crate) fn is_exhausted_by<'a>(clients: impl Iterator<Item = &'a ClientBudget>) -> bool {
        clients.map(|client| client.held_bytes).sum::<usize>() >= MAX_DISK_BYTES
    }
}

impl Budgets<'_> {
    pub(crate) fn can_afford(&mut self) -> bool {
        let has_reserve = self.disk.held_bytes < DISK_RESERVE_BYTES;
        let has_memory = self.client.held_bytes < MAX_CLIENT_BYTES
            && !self.disk.is_exhausted()
            && (has_reserve || !self.worker.is_exhausted());
        let admitted = &mut self.disk.admitted;
        if admitted.turn != self.worker.turn {
            *admitted = Admitted { turn: self.worker.turn, ..Admitted::default() };
        }
        let has_quota =
            admitted.requests < MAX_DISK_REQUESTS_PER_TURN && admitted.bytes < MAX_DISK_BYTES_PER_TURN;
        self.worker.has_hit_quota |= has_memory && !has_quota;
        has_memory && has_quota
    }

    /// Call this only after [`can_afford`](Self::can_afford) has returned true.
    pub(crate) fn charge(&mut self, cost: RequestCost) {
        for held_bytes in self.held_bytes() {
            *held_bytes += cost.memory_bytes;
        }
        self.disk.admitted.requests += 1;
        self.disk.admitted.bytes += cost.memory_bytes;
    }

    pub(crate) fn release(&mut self, memory_bytes: usize) {
        for held_bytes in self.held_bytes() {
            *held_bytes -= memory_bytes;
        }
    }

    /// Releases what the client holds beyond `kept` bytes.
    pub(crate) fn release_all_but(&mut self, kept: usize) {
        self.release(self.client.held_bytes.saturating_sub(kept));
    }

    fn held_bytes(&mut self) -> [&mut usize; 3] {
        [&mut self.worker.held_bytes, &mut self.disk.held_bytes, &mut self.client.held_bytes]
    }
}

#[cfg(test)]
mod tests {
    use paddock_known_issue::expect_failure;

    use super::*;

    fn exhausted_worker() -> WorkerBudget {
        let (mut worker, large) = (WorkerBudget::default(), RequestCost::of_data(32 << 20));
        while !worker.is_exhausted() {
            let (disk, client) = (&mut DiskBudget::default(), &mut ClientBudget::default());
            Budgets { worker: &mut worker, disk, client }.charge(large);
        }
        worker
    }

    #[test]
    fn stalled_disks_do_not_block_the_large_requests_of_a_healthy_one() {
        let (mut worker, large) = (exhausted_worker(), RequestCost::of_data(32 << 20));
        let (disk, client) = (&mut DiskBudget::default(), &mut ClientBudget::default());
        let mut healthy = Budgets { worker: &mut worker, disk, client };
        for _ in 0..2 {
            assert!(healthy.can_afford());
            healthy.charge(large);
            healthy.worker.begin_turn();
            let second_client = &mut ClientBudget::default();
            let mut same_disk = Budgets { worker: healthy.worker, disk: healthy.disk, client: second_client };
            assert!(!same_disk.can_afford(), "only one at a time");
            healthy.release_all_but(0);
        }
    }

    #[test]
    fn one_long_request_that_stalls_does_not_hold_up_the_others_of_its_connection() {
        let (mut worker, mut disk, mut client) = Default::default();
        let mut budgets = Budgets { worker: &mut worker, disk: &mut disk, client: &mut client };
        budgets.charge(RequestCost::of_data(16 << 20));
        budgets.worker.begin_turn();

        let is_taken = budgets.can_afford();

        expect_failure("it waits", || assert!(is_taken, "it waits"));
    }

    #[test]
    fn large_reads_of_many_disks_take_no_more_than_the_worker_s_budget_and_their_reserves() {
        const DISKS: usize = 100;
        const READ_BYTES: usize = 32 << 20;
        let mut worker = WorkerBudget::default();
        for _ in 0..DISKS {
            let (mut disk, mut client) = Default::default();
            let mut budgets = Budgets { worker: &mut worker, disk: &mut disk, client: &mut client };
            if budgets.can_afford() {
                budgets.charge(RequestCost::of_data(32 << 20));
            }
        }

        let is_bounded = worker.held_bytes() <= MAX_WORKER_BYTES + READ_BYTES + DISKS * DISK_RESERVE_BYTES;

        expect_failure("each disk has a read", || assert!(is_bounded, "each disk has a read"));
    }

    #[test]
    fn small_requests_on_another_connection_do_not_starve_a_large_one_while_other_disks_are_stalled() {
        let (worker, disk) = (&mut exhausted_worker(), &mut DiskBudget::default());
        Budgets { worker, disk, client: &mut ClientBudget::default() }.charge(RequestCost::of_data(4096));
        worker.begin_turn();
        let client = &mut ClientBudget::default();
        assert!(Budgets { worker, disk, client }.can_afford());
    }
}
