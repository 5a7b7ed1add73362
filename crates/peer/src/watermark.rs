//! An index of the log that only rises, and those who wait for it.

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Index;

/// How far some reader of the log has got. Unlike a `watch`, it wakes only those whose index it has reached.
#[derive(Default)]
pub struct Watermark(Mutex<State>);

#[derive(Default)]
struct State {
    reached: Index,
    waiters: Vec<(Index, oneshot::Sender<Index>)>,
}

impl Watermark {
    pub fn raise(&self, to: Index) {
        let due: Vec<_> = {
            let state = &mut *self.0.lock();
            if to <= state.reached {
                return;
            }
            state.reached = to;
            state.waiters.extract_if(.., |(index, _)| *index <= to).collect()
        };
        due.into_iter().for_each(|(index, reply)| _ = reply.send(index));
    }

    /// Sends `index` to `reply` once it is reached.
    pub(crate) fn answer_at(&self, index: Index, reply: oneshot::Sender<Index>) {
        let mut state = self.0.lock();
        if index <= state.reached {
            drop(state);
            let _ = reply.send(index);
            return;
        }
        // While the reader is stuck, callers give up and others come.
        if state.waiters.len() == state.waiters.capacity() {
            state.waiters.retain(|(_, reply)| !reply.is_closed());
        }
        state.waiters.push((index, reply));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(mark: &Watermark, index: Index) -> oneshot::Receiver<Index> {
        let (reply, answer) = oneshot::channel();
        mark.answer_at(index, reply);
        answer
    }

    #[test]
    fn a_waiter_is_answered_at_its_index_and_no_sooner() {
        let mark = Watermark::default();
        let (mut far, mut near) = (wait(&mark, 9), wait(&mark, 5));
        mark.raise(4);
        assert!(near.try_recv().is_err());
        mark.raise(8);
        assert_eq!((near.try_recv().ok(), far.try_recv().ok()), (Some(5), None));
        mark.raise(2);
        assert_eq!(wait(&mark, 8).try_recv(), Ok(8));
        mark.raise(9);
        assert_eq!(far.try_recv(), Ok(9));
    }

    #[test]
    fn those_who_have_given_up_do_not_pile_up() {
        let mark = Watermark::default();
        let mut patient = wait(&mark, 1);
        (0..1000).for_each(|_| drop(wait(&mark, 1)));
        assert!(mark.0.lock().waiters.len() < 10);
        mark.raise(1);
        assert_eq!(patient.try_recv(), Ok(1));
    }
}
