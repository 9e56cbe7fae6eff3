# Alerts for one cluster. `promtool test rules alerts.test.yml` checks them.
groups:
  - name: statite
    rules:
      - alert: StatiteDiverged
        expr: increase(statite_troubles_total{kind="diverged"}[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: A copy differs from its log, which means a bug or failing hardware
      - alert: StatiteSourceLost
        expr: increase(statite_takeovers_total{by="election"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A session lost its source, and this host was elected
      - alert: StatiteSessionNotServing
        # A session goes on moving, so this sums over hosts. The minute covers a move between two hosts' scrapes.
        # One without a source stays where it is, and every host that leaves a crew is without one for a moment.
        expr: >
          sum by (state) (max_over_time(statite_session_states{state!~"serving|closed|sourceless"}[1m])) > 0
          or statite_session_states{state="sourceless"} > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: A session is {{ $labels.state }}; `statite status` says what it waits for
      - alert: StatiteHostUnhealthy
        expr: statite_healthy == 0 unless statite_draining == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The host is unhealthy; its /health says why
      - alert: StatiteDiskFailing
        expr: statite_disk_failing == 1
        labels: { severity: page }
        annotations:
          summary: The log's disk is full or failing, so the host is draining itself
      - alert: StatiteLogDamaged
        expr: increase(statite_log_damage_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Damage was found in the log; replace the disk if it goes on
      - alert: StatiteCredentialExpiring
        expr: statite_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The credential of this host or station expires within 30 days; see `statite keys renew`
      - alert: StatiteElementsStale
        expr: time() - statite_elements_epoch_timestamp_seconds > 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The sky's element sets are over a week old; apply a newer catalogue
      - alert: StatiteConfigurationBehind
        expr: statite_configuration_version < scalar(max(statite_configuration_version))
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: This host or station has an old configuration; its log says if it cannot take the new one
  - name: statite-sites
    rules:
      - alert: StatiteStationDown
        expr: up{job="statite-stations"} == 0 or statite_station_noting == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The station is down or notes nothing, so its site can neither recover nor create a session
      - alert: StatiteSiteCutOff
        expr: max by (site) (statite_site_hosts_connected) == 0 and max by (site) (statite_site_hosts_in_range) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No station of {{ $labels.site }} reaches any of the hosts in range
      - alert: StatiteSessionSilent
        expr: min by (site, session, name) (statite_session_silence_seconds) > 90
        labels: { severity: page }
        annotations:
          summary: No station hears {{ $labels.name }}; `statite session show` says what it waits for
      - alert: StatiteHeadsetsWaiting
        expr: count by (site, session, name) (statite_session_wait_seconds > 2 or statite_session_refused_headsets > 0)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Headsets of {{ $labels.name }} are not being served
      # With fewer than 20 moves, one lost host would set it off.
      - alert: StatitePausesTooLong
        expr: >
          sum by (site) (increase(statite_site_pause_seconds_bucket{le="0.01"}[1h]))
          / (sum by (site) (increase(statite_site_pause_seconds_count[1h])) >= 20) < 0.95
        labels: { severity: ticket }
        annotations:
          summary: At {{ $labels.site }}, more than one move in twenty has paused for over 10 ms
