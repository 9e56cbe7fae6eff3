# Each alert is silent until the first event, and fires on it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'statite_troubles_total{kind="diverged",instance="h0"}', values: 0x4 1x30 }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteDiverged }
      - eval_time: 6m
        alertname: StatiteDiverged
        exp_alerts:
          - exp_labels: { instance: h0, kind: diverged, severity: page }
            exp_annotations:
              summary: A copy differs from its log, which means a bug or failing hardware
  - interval: 1m
    input_series:
      - { series: 'statite_takeovers_total{by="election",instance="h0"}', values: 0x4 1x30 }
      - { series: 'statite_takeovers_total{by="fence",instance="h0"}', values: 0+1x30 }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteSourceLost }
      - eval_time: 6m
        alertname: StatiteSourceLost
        exp_alerts:
          - exp_labels: { instance: h0, by: election, severity: ticket }
            exp_annotations:
              summary: A session lost its source, and this host was elected
  - interval: 1m
    input_series:
      - { series: 'statite_session_states{state="suspended",instance="h0"}', values: 0 1 0 0 1x30 }
      - { series: 'statite_session_states{state="serving",instance="h0"}', values: 3x30 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StatiteSessionNotServing }
      - eval_time: 7m
        alertname: StatiteSessionNotServing
        exp_alerts:
          - exp_labels: { state: suspended, severity: page }
            exp_annotations:
              summary: A session is suspended; `statite status` says what it waits for
  # Hosts 0 and 1 leave crews in turn, and host 2 really has no source.
  - interval: 1m
    input_series:
      - { series: 'statite_session_states{state="sourceless",instance="h0"}', values: 1 0 1 0 1 0 }
      - { series: 'statite_session_states{state="sourceless",instance="h1"}', values: 0 1 0 1 0 1 }
      - { series: 'statite_session_states{state="sourceless",instance="h2"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 4m
        alertname: StatiteSessionNotServing
        exp_alerts:
          - exp_labels: { instance: h2, state: sourceless, severity: page }
            exp_annotations:
              summary: A session is sourceless; `statite status` says what it waits for
  # The session moves every 90 s, and each time one scrape finds it on neither host.
  - interval: 15s
    input_series:
      - { series: 'statite_session_states{state="suspended",instance="h0"}', values: 1x3 0x20 }
      - { series: 'statite_session_states{state="suspended",instance="h1"}', values: 0x4 1x4 0x20 }
      - { series: 'statite_session_states{state="suspended",instance="h2"}', values: 0x10 1x4 0x20 }
    alert_rule_test:
      - eval_time: 2m
        alertname: StatiteSessionNotServing
        exp_alerts:
          - exp_labels: { state: suspended, severity: page }
            exp_annotations:
              summary: A session is suspended; `statite status` says what it waits for
      - { eval_time: 5m, alertname: StatiteSessionNotServing }
  - interval: 1m
    input_series:
      - { series: 'statite_healthy{instance="h0"}', values: 1x4 0x30 }
      - { series: 'statite_healthy{instance="h1"}', values: 0x30 }
      - { series: 'statite_draining{instance="h1"}', values: 1x30 }
    alert_rule_test:
      - { eval_time: 6m, alertname: StatiteHostUnhealthy }
      - eval_time: 8m
        alertname: StatiteHostUnhealthy
        exp_alerts:
          - exp_labels: { instance: h0, severity: page }
            exp_annotations:
              summary: The host is unhealthy; its /health says why
  - interval: 1m
    input_series:
      - { series: 'statite_disk_failing{instance="h0"}', values: 0x4 1x30 }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteDiskFailing }
      - eval_time: 5m
        alertname: StatiteDiskFailing
        exp_alerts:
          - exp_labels: { instance: h0, severity: page }
            exp_annotations:
              summary: The log's disk is full or failing, so the host is draining itself
  - interval: 1m
    input_series:
      - { series: 'statite_log_damage_total{instance="h0"}', values: 0x4 1x30 }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteLogDamaged }
      - eval_time: 6m
        alertname: StatiteLogDamaged
        exp_alerts:
          - exp_labels: { instance: h0, severity: ticket }
            exp_annotations:
              summary: Damage was found in the log; replace the disk if it goes on
  - interval: 1m
    input_series:
      - { series: 'statite_credential_expiry_timestamp_seconds{instance="h0"}', values: 2592300x30 }
      - { series: 'statite_credential_expiry_timestamp_seconds{instance="h1"}', values: Inf Inf Inf Inf Inf Inf Inf }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteCredentialExpiring }
      - eval_time: 6m
        alertname: StatiteCredentialExpiring
        exp_alerts:
          - exp_labels: { instance: h0, severity: ticket }
            exp_annotations:
              summary: The credential of this host or station expires within 30 days; see `statite keys renew`
  - interval: 1m
    input_series:
      - { series: 'statite_configuration_version{instance="h0"}', values: 1x30 }
      - { series: 'statite_configuration_version{instance="h1"}', values: 1x4 2x30 }
    alert_rule_test:
      - { eval_time: 9m, alertname: StatiteConfigurationBehind }
      - eval_time: 11m
        alertname: StatiteConfigurationBehind
        exp_alerts:
          - exp_labels: { instance: h0, severity: ticket }
            exp_annotations:
              summary: This host or station has an old configuration; its log says if it cannot take the new one
  - interval: 1m
    input_series:
      - { series: 'statite_elements_epoch_timestamp_seconds{instance="h0"}', values: -604500x30 }
      - { series: 'statite_elements_epoch_timestamp_seconds{instance="h1"}', values: Inf Inf Inf Inf Inf Inf Inf }
    alert_rule_test:
      - { eval_time: 4m, alertname: StatiteElementsStale }
      - eval_time: 6m
        alertname: StatiteElementsStale
        exp_alerts:
          - exp_labels: { instance: h0, severity: ticket }
            exp_annotations:
              summary: The sky's element sets are over a week old; apply a newer catalogue
  - interval: 1m
    input_series:
      - { series: 'up{job="statite-stations",instance="s1"}', values: 1x4 0x30 }
      - { series: 'statite_station_noting{instance="s2"}', values: 1x4 0x30 }
      - { series: 'up{job="statite-hosts",instance="h0"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StatiteStationDown }
      - eval_time: 6m
        alertname: StatiteStationDown
        exp_alerts:
          - exp_labels: { instance: s1, job: statite-stations, severity: page }
            exp_annotations: &station_down
              summary: The station is down or notes nothing, so its site can neither recover nor create a session
          - exp_labels: { instance: s2, severity: page }
            exp_annotations: *station_down
  - interval: 1m
    input_series:
      - { series: 'statite_site_hosts_in_range{site="north",station="north/1"}', values: 3x30 }
      - { series: 'statite_site_hosts_connected{site="north",station="north/1"}', values: 0x30 }
      - { series: 'statite_site_hosts_connected{site="north",station="north/2"}', values: 1x4 0x30 }
      - { series: 'statite_site_hosts_in_range{site="south",station="south/1"}', values: 0x30 }
      - { series: 'statite_site_hosts_connected{site="south",station="south/1"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StatiteSiteCutOff }
      - eval_time: 6m
        alertname: StatiteSiteCutOff
        exp_alerts:
          - exp_labels: { site: north, severity: page }
            exp_annotations:
              summary: No station of north reaches any of the hosts in range
  - interval: 1m
    input_series:
      - { series: 'statite_session_silence_seconds{name="job",station="north/1"}', values: 0+60x30 }
      - { series: 'statite_session_silence_seconds{name="job",station="north/2"}', values: 30x4 60+60x30 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StatiteSessionSilent }
      - eval_time: 6m
        alertname: StatiteSessionSilent
        exp_alerts:
          - exp_labels: { name: job, severity: page }
            exp_annotations:
              summary: No station hears job; `statite session show` says what it waits for
  - interval: 1m
    input_series:
      - { series: 'statite_session_wait_seconds{name="busy"}', values: 0 5 0 0 0 5x30 }
      - { series: 'statite_session_refused_headsets{name="idle"}', values: 0x4 1x30 }
    alert_rule_test:
      - { eval_time: 2m, alertname: StatiteHeadsetsWaiting }
      - eval_time: 6m
        alertname: StatiteHeadsetsWaiting
        exp_alerts:
          - exp_labels: { name: busy, severity: page }
            exp_annotations:
              summary: Headsets of busy are not being served
          - exp_labels: { name: idle, severity: page }
            exp_annotations:
              summary: Headsets of idle are not being served
  - interval: 1m
    input_series:
      - { series: 'statite_site_pause_seconds_count{site="north"}', values: 0+100x30 }
      - { series: 'statite_site_pause_seconds_bucket{site="north",le="0.01"}', values: 0+96x10 1040+80x20 }
      - { series: 'statite_site_pause_seconds_count{site="south"}', values: 0 1x30 }
      - { series: 'statite_site_pause_seconds_bucket{site="south",le="0.01"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 10m, alertname: StatitePausesTooLong }
      - eval_time: 12m
        alertname: StatitePausesTooLong
        exp_alerts:
          - exp_labels: { site: north, severity: ticket }
            exp_annotations:
              summary: At north, more than one move in twenty has paused for over 10 ms
