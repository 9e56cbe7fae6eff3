//! Whether a new session may have a name.

use statite_protocol::SessionId;

use super::{NameError, Operator, OperatorError, Survey};

/// Stations write a session's name with each of its marks.
pub const LONGEST_NAME: usize = 1024;

pub fn check_form_of_name(name: &str) -> Result<(), NameError> {
    match () {
        () if name.parse::<SessionId>().is_ok() => Err(NameError::LikeAnId(name.into())),
        () if name.len() > LONGEST_NAME => Err(NameError::TooLong(name.len())),
        () => Ok(()),
    }
}

impl Operator {
    /// Fails if an open session has the name, other than those that `may_share` it. It changes nothing, and returns the
    /// abandoned sessions that must be closed before the name is used. `is_unused` is the operator's word for silent hosts.
    pub fn check_name(
        &mut self,
        survey: &mut Survey,
        name: &str,
        is_unused: bool,
        may_share: impl Fn(&Survey, SessionId) -> bool,
    ) -> Result<Vec<SessionId>, OperatorError> {
        check_form_of_name(name)?;
        let abandoned = self.find_abandoned(survey, name)?;
        let held =
            survey.sessions().into_iter().filter(|it| it.status().name == name && survey.holds_its_name(it));
        let mut namesakes = held.map(|it| it.id()).chain(survey.unheld().into_iter().map(|it| it.id));
        let name = name.into();
        match (namesakes.find(|&id| !abandoned.contains(&id) && !may_share(survey, id)), survey.gaps.first())
        {
            (Some(id), _) => Err(NameError::Taken { name, id }.into()),
            (None, Some(gap)) if !is_unused => {
                Err(NameError::Unsure { name, gap: gap.clone().into() }.into())
            }
            _ => Ok(abandoned),
        }
    }
}
