//! Has the views cover a subject that a front end must look at before it opens anything.

use std::sync::Arc;

use paddock_process::ControlRequest;

use crate::{Environment, Subject};

/// A gateway's views have only its own disks. They [cover](paddock_membership::Excerpt::covers) this subject too, from as
/// soon as a node has answered until this is dropped.
pub struct Lookup {
    environment: Arc<dyn Environment>,
    subject: Subject,
}

impl Lookup {
    pub(crate) fn new(environment: Arc<dyn Environment>, subject: Subject) -> Self {
        environment.request(ControlRequest::Hold(subject.clone()));
        Self { environment, subject }
    }

    pub fn subject(&self) -> &Subject {
        &self.subject
    }
}

impl Drop for Lookup {
    fn drop(&mut self) {
        self.environment.request(ControlRequest::Release(self.subject.clone()));
    }
}
