//! The apps that the configuration lists.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_admin::{AssetSource, Operator, Survey};
use statite_cluster::AppVersion;
use statite_http::StatusCode;
use statite_membrane::Bundle;
use statite_protocol::{BundleHash, Needs};

use super::messages::{App, AppList};
use super::problem::{Code, Problem, start_of};
use super::routes::{Answer, Input};
use crate::commands::session::create::{first_needs, read_bundle};
use crate::commands::session::outcome::Outcome;
use crate::commands::token::catch_up_briefly;
use crate::service_args::{APPLY_IT, ensure_app_may_call};

/// Those that have been downloaded and checked, which takes much longer than creating a session.
#[derive(Default)]
pub struct KnownApps(Mutex<BTreeMap<BundleHash, (Bundle, Needs)>>);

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
        let unusable = |error| Code::UnusableApp.because(Outcome::from(error).text);
        let listed = operator.cluster().file.apps.clone();
        let &AppVersion(hash) = listed.get(name).ok_or_else(|| {
            Code::UnusableApp
                .because(format!("the cluster file's `apps` lacks {:?}; {APPLY_IT}", start_of(name)))
        })?;
        let known = self.0.lock().get(&hash).cloned();
        let (bundle, needs) = match known {
            Some(known) => known,
            None => {
                let bundle =
                    read_bundle(operator, survey, &blake3::Hash::from(hash).to_hex()).map_err(unusable)?;
                let (needs, mut known) = (first_needs(&bundle).map_err(unusable)?, self.0.lock());
                known.retain(|hash, _| listed.values().any(|it| it.0 == *hash));
                known.entry(hash).or_insert((bundle, needs)).clone()
            }
        };
        ensure_app_may_call(&operator.cluster().file.services, &bundle, APPLY_IT).map_err(unusable)?;
        operator.assets = AssetSource::Hosts(survey.answering_in(None));
        Ok((bundle.bytes().clone(), needs))
    }
}
