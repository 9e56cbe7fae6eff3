//! Handles operators' calls. The live thread answers those that need no disk. The others go to a worker thread,
//! which sends its reply back as `Mail`.

mod download;
mod names;
pub(crate) mod stations;
mod unrecorded_saves;
mod upload;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use statite_admin::{BEYOND_THE_API, Call, Reply};
use statite_cluster::{Signed, Unusable};
use statite_membrane::Bundle;
use statite_net::{Endpoint, Peer};
use statite_protocol::SessionSpec;
use statite_protocol::wire::{self, Request, Response};
use statite_store::{Bases, Bundles, Log};
use statite_sys::Worker;

use self::download::Downloads;
use self::names::KeptNames;
use self::unrecorded_saves::UnrecordedSaves;
use self::upload::Uploads;
use crate::bundles::Preparer;
use crate::configuration::Configurator;
use crate::dependencies::Dependencies;
use crate::mail::{Mail, Mailbox};
use crate::telemetry::Telemetry;
use crate::{HostError, bundles};

const MOST_WAITING: usize = 64;
/// Larger calls are decoded on the worker thread, so that they cannot stall the live thread.
const LARGEST_QUICK_CALL: usize = 256 << 10;
/// A base or a log is read one part per round trip, so that an export does not crowd out live traffic.
const PART_BYTES: usize = 1 << 20;

pub(crate) struct AdminHandler {
    admin_worker: Arc<AdminWorker>,
    worker: Worker,
}

struct AdminWorker {
    configurator: Arc<Configurator>,
    log: Arc<Log>,
    downloads: Downloads,
    bundles: Bundles,
    preparer: Arc<Preparer>,
    uploads: Uploads,
    names: KeptNames,
    unrecorded_saves: UnrecordedSaves,
    telemetry: Arc<Telemetry>,
    mailbox: Mailbox,
}

impl AdminHandler {
    pub fn new(
        configurator: Arc<Configurator>,
        log: Arc<Log>,
        bases: Bases,
        base_directory: &Path,
        preparer: Arc<Preparer>,
        host: &Dependencies,
    ) -> Self {
        let uploads = Uploads::new(bases.clone());
        let (downloads, names) = (Downloads::new(bases), KeptNames::read(configurator.log_directory()));
        let admin_worker = Arc::new(AdminWorker {
            configurator,
            log,
            downloads,
            bundles: host.bundles.clone(),
            preparer,
            uploads,
            names,
            unrecorded_saves: UnrecordedSaves::kept_in(base_directory),
            telemetry: host.telemetry.clone(),
            mailbox: host.mailbox.clone(),
        });
        Self { admin_worker, worker: Worker::new("admin-worker") }
    }

    /// Returns `None` if the call went to the worker, which posts the reply later.
    pub fn serve(
        &mut self,
        operator: Peer,
        bytes: &Bytes,
        endpoint: &mut Endpoint,
        mut operate: impl FnMut(Request) -> Response,
    ) -> Option<Reply> {
        let call = (bytes.len() <= LARGEST_QUICK_CALL).then(|| wire::decode(bytes).ok()).flatten();
        Some(match call {
            Some(call) if let Err(why) = self.admin_worker.check_rights(operator, &call) => {
                Reply::Refused(why)
            }
            Some(Call::Node(Request::Found(spec))) if !spec.ancestors.is_empty() => {
                Reply::Refused("a restored session must be founded from its base".into())
            }
            Some(Call::Node(Request::Found(spec)))
                if let Err(why) = self.admin_worker.check_founding(&spec) =>
            {
                Reply::Refused(why)
            }
            Some(Call::HostInfo) => Reply::HostInfo(self.admin_worker.configurator.info()),
            Some(Call::Certificates) => {
                Reply::Certificates(endpoint.certificates().map(|it| it.bytes().to_vec()).collect())
            }
            Some(Call::ConnectedStations) => stations::connected(endpoint),
            Some(Call::Station(station, call)) => {
                return stations::pass_call(endpoint, operator, station, call);
            }
            Some(Call::Node(request)) => {
                let mut response = operate(request);
                if let Response::Status(status) = &mut response {
                    status.unrecorded_saves = self.admin_worker.unrecorded_saves.list();
                }
                Reply::Node(response)
            }
            Some(Call::IfRunning { session, version, request }) => {
                Reply::Node(statite_admin::operate_if_running(session, version, request, operate))
            }
            _ if self.worker.backlog() >= MOST_WAITING => {
                Reply::Refused("the host is busy; try again".into())
            }
            _ => {
                let (admin_worker, bytes) = (self.admin_worker.clone(), bytes.clone());
                self.worker.run(move || admin_worker.serve(operator, &bytes));
                return None;
            }
        })
    }
}

impl AdminWorker {
    fn serve(&self, operator: Peer, call: &[u8]) {
        let call = wire::decode(call).map_err(|error| error.to_string());
        let call = call.and_then(|call| self.check_rights(operator, &call).map(|()| call));
        self.mailbox.post(match (call.clone().and_then(|call| self.execute(call)), call) {
            (Ok(_), Ok(Call::FoundFromBase(spec))) => Mail::Uploaded { by: operator, spec: spec.into() },
            (reply, _) => {
                Mail::Answer { to: operator, reply: wire::encode(&reply.unwrap_or_else(Reply::Refused)) }
            }
        });
    }

    fn check_rights(&self, caller: Peer, call: &Call) -> Result<(), String> {
        let is_listed = |hash| self.configurator.cluster().file.apps.values().any(|it| it.0 == hash);
        let is_allowed = matches!(caller, Peer::Operator(_)) || call.is_open_to_api(is_listed);
        if is_allowed { Ok(()) } else { Err(BEYOND_THE_API.into()) }
    }

    fn check_founding(&self, spec: &SessionSpec) -> Result<(), String> {
        let (cluster, site) = (self.configurator.cluster(), spec.site);
        let version = cluster.file.version;
        if !self.configurator.is_in_cluster() {
            return Err(format!(
                "version {version} of the configuration has removed this process; try again"
            ));
        }
        if let Some(part) = self.configurator.pending_removal_for(spec) {
            return Err(format!(
                "{part} is being taken out of service. If that `statite cluster apply` was interrupted, run it again, \
                 with or without the edit"
            ));
        }
        cluster.sky.site_named(&site).map(drop).ok_or_else(|| {
            format!("version {version} of the configuration has no site {site:?}; add it with `statite cluster apply`")
        })
    }

    /// This is asked after the version has been taken. So a retirement either finds it here, or has been announced.
    fn confirm(&self, offer: &[Signed], taken: Result<(), HostError>) -> Result<Reply, String> {
        let reply = match taken {
            Ok(()) => Reply::Done,
            Err(HostError::File(error)) => Reply::NotStored(error.to_string()),
            Err(error) => return Err(error.to_string()),
        };
        if offer.first().is_some_and(|newest| self.configurator.is_signer_being_retired(newest)) {
            return Err(
                "this key is being retired, which may drop the change; make it again with the new key".into(),
            );
        }
        Ok(reply)
    }

    fn put_bundle(&self, bytes: Bytes) -> Result<Reply, String> {
        let bundle = Bundle::decode(bytes).map_err(|error| error.to_string())?;
        let lacking = bundles::parts_to_store(&self.bundles, &bundle)?;
        if !lacking.is_empty() {
            return Ok(Reply::LacksParts(lacking));
        }
        statite_membrane::check(&bundle).map_err(|rejection| rejection.to_string())?;
        self.bundles.put(bundle.bytes()).map_err(|error| format!("cannot store the bundle: {error}"))?;
        bundles::report_assets(&self.mailbox, &bundle);
        if bundle.is_slow_to_load() {
            self.preparer.prepare(bundle.hash(), Vec::new());
        }
        Ok(Reply::Done)
    }

    fn execute(&self, call: Call) -> Result<Reply, String> {
        let Self { log, bundles, .. } = self;
        Ok(match call {
            Call::Node(_)
            | Call::IfRunning { .. }
            | Call::HostInfo
            | Call::Certificates
            | Call::ConnectedStations
            | Call::Station(..) => {
                return Err(format!("a request may have {LARGEST_QUICK_CALL} bytes"));
            }
            Call::GetConfiguration => {
                let known = self.configurator.cluster().configuration;
                let unsigned = known.stamp.is_unsigned.then(|| known.file.shared_text());
                Reply::Configuration { signed: known.offer(), unsigned }
            }
            Call::PutConfiguration(offer) => self.confirm(&offer, self.configurator.learn(&offer))?,
            Call::ChangeLayout { from, to, offer } => {
                match self.configurator.change_layout(from, to, &offer) {
                    Err(HostError::Configuration(Unusable::RivalLayout)) => Reply::RivalLayout,
                    taken => self.confirm(&offer, taken)?,
                }
            }
            Call::AnnounceRetirement => {
                self.configurator.expect_retirement().map_err(|error| error.to_string())?;
                Reply::Done
            }
            Call::RecordConfirmation { layout, offer } => {
                self.configurator.record_confirmation(layout, &offer).map_err(|error| error.to_string())?;
                Reply::Done
            }
            Call::Names(call) => self.names.serve(call),
            Call::EndDoubt(offer) => {
                self.configurator.end_doubt(&offer).map_err(|error| error.to_string())?;
                Reply::Done
            }
            Call::AnnounceRemoval { offer, removal } => {
                self.configurator.expect_removal(&offer, removal).map_err(|error| error.to_string())?;
                Reply::Done
            }
            Call::Departure(station, departure) => Reply::LeavingStations(
                self.configurator.note_departure(station, departure).map_err(|error| error.to_string())?,
            ),
            Call::ReserveLayout { from, to, offer } => {
                Reply::Reservation(self.configurator.reserve_layout(from, to, &offer))
            }
            Call::Feed { topic, session, after } => {
                Reply::Feed(self.telemetry.feed.page(topic, session, after))
            }
            Call::HasBundle(hash) => {
                let bundle = bundles::read_whole(bundles, &hash)?;
                // An operator asks this before it reserves room for a session.
                Reply::HasBundle(bundle.inspect(|it| bundles::report_assets(&self.mailbox, it)).is_some())
            }
            Call::CheckParts(parts) => {
                let is_damaged = |part: &&[u8; 32]| bundles::read_file(bundles, part).is_none();
                // All are read, so that the store knows of each one that is to be replaced.
                Reply::HasBundle(parts.iter().filter(is_damaged).count() == 0)
            }
            Call::WitnessSave(session) => {
                self.unrecorded_saves.add(session).map_err(|error| format!("cannot store it: {error}"))?;
                Reply::Done
            }
            Call::GetBundle(hash) => {
                Reply::Bytes(bundles::read_file(bundles, &hash).ok_or("it does not hold that bundle")?)
            }
            Call::PutBundle(bytes) => self.put_bundle(bytes)?,
            Call::PutAssetPart(bytes) => {
                bundles.put(&bytes).map_err(|error| format!("cannot store the app's assets: {error}"))?;
                Reply::Done
            }
            Call::PrepareBundle(hash) => {
                Reply::IsPrepared(self.preparer.prepare(hash, Vec::new()).transpose()?.is_some())
            }
            Call::ReadBase { session, base, offset } => {
                let part = self.downloads.read(session, base, offset, PART_BYTES);
                Reply::Bytes(part.map_err(|error| format!("cannot read the base at {base}: {error}"))?.into())
            }
            Call::PutBase { session, offset, part } => {
                self.uploads.add(session, offset, part).map(|()| Reply::Done)?
            }
            Call::FoundFromBase(spec) => {
                self.check_founding(&spec)?;
                self.uploads.finish(spec.id()).map(|()| Reply::Done)?
            }
            Call::ReadLog { session, from } => match log.read(session, from, PART_BYTES) {
                Ok(entries) if entries.is_empty() => {
                    return Err(format!("its log does not hold entry {from}"));
                }
                entries => {
                    Reply::Entries(entries.map_err(|error| format!("cannot read entry {from}: {error}"))?)
                }
            },
        })
    }
}
