//! The apps that the configuration lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_admin::{AssetSource, Operator, OperatorError, Survey};
use statite_cluster::AppVersion;
use statite_http::StatusCode;
use statite_membrane::{Bundle, Reason};
use statite_protocol::{BundleHash, Needs};

use super::messages::{App, AppList};
use super::problem::{Code, Problem, start_of};
use super::routes::{Answer, Input};
use crate::commands::session::create::first_needs;
use crate::commands::session::outcome::Outcome;
use crate::commands::token::catch_up_briefly;
use crate::service_args::{APPLY_IT, ensure_app_may_call};

/// Those that have been downloaded and checked, which takes much longer than creating a session.
#[derive(Default)]
pub struct KnownApps(Mutex<BTreeMap<BundleHash, Arc<KnownApp>>>);

/// It is locked while the app is compiled, so that other requests wait for that and start no compilers of their own.
type KnownApp = Mutex<Option<(Bundle, Needs)>>;

pub fn list(_: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    catch_up_briefly(operator);
    let describe = |(name, version): (&String, &AppVersion)| App {
        name: name.clone(),
        version: blake3::Hash::from(version.0).to_string(),
    };
    Ok(Answer::new(
        StatusCode::OK,
        AppList { apps: operator.cluster().file.apps.iter().map(describe).collect() },
    ))
}

impl KnownApps {
    /// The operator is told where its assets are.
    pub fn find(
        &self,
        operator: &mut Operator,
        survey: &Survey,
        name: &str,
    ) -> Result<(Bytes, Needs), Problem> {
        let listed = operator.cluster().file.apps.clone();
        let &AppVersion(hash) = listed.get(name).ok_or_else(|| {
            Code::UnusableApp
                .because(format!("the cluster file's `apps` lacks {:?}; {APPLY_IT}", start_of(name)))
        })?;
        let known = {
            let mut all = self.0.lock();
            all.retain(|hash, _| listed.values().any(|it| it.0 == *hash));
            all.entry(hash).or_default().clone()
        };
        let (bundle, needs) = match &mut *known.lock() {
            Some(app) => app.clone(),
            unknown => unknown.insert(fetch(operator, survey, hash)?).clone(),
        };
        ensure_app_may_call(&operator.cluster().file.services, &bundle, APPLY_IT).map_err(unusable)?;
        operator.assets = AssetSource::Hosts(survey.answering_in(None));
        Ok((bundle.bytes().clone(), needs))
    }
}

/// The app is blamed only if every host has denied having it, or a compiler has finished and refused it.
fn fetch(operator: &mut Operator, survey: &Survey, hash: BundleHash) -> Result<(Bundle, Needs), Problem> {
    let bytes = operator.download(&mut survey.answering_in(None), hash).map_err(|error| {
        let is_unheard =
            |(it, status): &(_, Result<_, _>)| status.is_err() && operator.cluster().file.is_usable(*it);
        let is_denied =
            matches!(error, OperatorError::Refused { .. }) && !survey.hosts.iter().any(is_unheard);
        let code = if is_denied { Code::UnusableApp } else { Code::Unavailable };
        code.because(format!(
            "no host that answers has the app {}; run `statite deploy`",
            blake3::Hash::from(hash)
        ))
    })?;
    let bundle = Bundle::decode(bytes).map_err(|error| Code::UnusableApp.because(error))?;
    statite_membrane::admit(&bundle).map_err(|rejection| match rejection.0[..] {
        [Reason::Interrupted(_)] => Code::Unavailable.because(rejection),
        _ => Code::UnusableApp.because(rejection),
    })?;
    first_needs(&bundle).map(|needs| (bundle, needs)).map_err(unusable)
}

fn unusable(error: miette::Report) -> Problem {
    Code::UnusableApp.because(Outcome::from(error).text)
}
