//! Steps that need to know which host is the source. A stall of the machine can change that at any instant, by an
//! election or because the source seems slow. So each step names a term, and begins again if something else ended it.

use statite_protocol::{HostId, MoveCause, Notice, Term};

use super::{Fleet, Technician, eventually};

const MOST_TERMS: usize = 5;

impl Fleet {
    /// The latest term, and its source.
    fn term(&self) -> (Term, HostId) {
        let of = |(host, notice): &(HostId, Notice)| match notice {
            Notice::TookOver { term, .. } => Some((*term, *host)),
            _ => None,
        };
        eventually("there is a source", || self.watcher.notices.lock().iter().filter_map(of).max())
    }

    /// Returns the term and the source, once the client has had 200 outputs from it.
    fn serving_term(&self, technician: &mut Technician) -> (Term, HostId) {
        technician.served_by(|host| host == self.term().1);
        self.term()
    }

    /// The source, once it has sent the client 200 outputs and has not begun to hand over.
    pub fn serving_source(&self, technician: &mut Technician) -> HostId {
        self.within_one_term(technician, |source| source)
    }

    /// What `look` finds, given a source that serves before and after it.
    pub fn within_one_term<T>(&self, technician: &mut Technician, look: impl Fn(HostId) -> T) -> T {
        let attempt = |_| {
            let before = self.term();
            self.serving_term(technician);
            let ends_it = |it: &Notice| matches!(it, Notice::Fencing { at, .. } if at.term == before.0);
            Some(look(before.1))
                .filter(|_| self.serving_term(technician) == before && !self.has_noticed(ends_it))
        };
        (0..MOST_TERMS).find_map(attempt).expect("the session keeps moving")
    }

    /// A request ends with the term of the source that took it.
    pub fn move_to(&mut self, technician: &mut Technician, host: HostId) {
        self.serving_term(technician);
        let (mut asked_in, earlier) = (None, self.watcher.notices.lock().len());
        technician.work_until("it has moved", |me| {
            let term = Some(self.term().0);
            if asked_in != term && self.operator.move_session(me.id, Some(host)).is_ok() {
                asked_in = term;
            }
            me.hosts.last() == Some(&host)
        });
        technician.served_by(|it| it == host);
        let is_astray = |it: &&(HostId, Notice)| matches!(it.1, Notice::Fencing { to, why: MoveCause::Operator, .. } if to != host);
        assert_eq!(self.watcher.notices.lock()[earlier..].iter().find(is_astray), None);
    }
}
