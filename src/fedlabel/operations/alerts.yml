# Prometheus alert rules for a site or the coordinator. Scrape both servers of an organization in
# one job whose name starts with "fedlabel". `manual` is a page of the manual, in docs/.
groups:
  - name: fedlabel
    rules:
      - alert: FedlabelServerDown
        expr: up{job=~"fedlabel.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, cannot reach its store, or refuses the token."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelAllServersDown
        expr: max by (job) (up{job=~"fedlabel.*"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.job }} answers. They are down, or their store has no quorum."
          manual: runbook.md#a-store-member-does-not-start-etcd
      - alert: FedlabelNodeUnhealthy
        expr: min by (job, node) (fedlabel_node_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down, or its disk is full or failing."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelServerHung
        expr: increase(fedlabel_unanswered_requests_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A site's server sends heartbeats but no replies. The coordinator's log names it."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelDiskAlmostFull
        expr: fedlabel_disk_free_ratio < 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 5% of free space."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelImagesUnavailable
        expr: sum by (job) (increase(fedlabel_image_outages_total[10m])) > 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The image directory or bucket does not respond."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelCoordinatorUnreachable
        expr: max by (job) (fedlabel_coordinator_connected) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "This site reaches no coordinator, so rounds wait."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelSiteDisconnected
        expr: max by (job, site) (fedlabel_site_connected) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No server of {{ $labels.site }} is connected. Silence this while it is suspended."
          manual: runbook.md#a-round-is-waiting
      - alert: FedlabelClockJumped
        expr: max by (job) (abs(fedlabel_clock_jump_seconds)) > 0
        labels: {severity: warning}
        annotations:
          summary: "The sites' time jumped between the last two rounds."
          manual: runbook.md#faults-that-need-only-a-restart
      - alert: FedlabelRoundWaiting
        expr: max by (job, site, reason) (fedlabel_round_stall_info{reason!="diverged_log"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The round is waiting for {{ $labels.site }}: {{ $labels.reason }}."
          manual: runbook.md#a-round-is-waiting
      - alert: FedlabelLogDiverged
        expr: max by (job, site) (fedlabel_round_stall_info{reason="diverged_log"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.site }} or of the alliance was lost or rolled back."
          manual: runbook.md#a-whole-store-is-lost-or-rolled-back
      - alert: FedlabelStoreRolledBack
        expr: max by (job) (fedlabel_store_regressed) == 1
        labels: {severity: critical}
        annotations:
          summary: "This site's store was lost or rolled back, and it saves nothing."
          manual: runbook.md#a-sites-store
      - alert: FedlabelUploadsSuspended
        expr: max by (job) (fedlabel_uploads_suspended) == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Uploads are refused after a restore, until resume-uploads."
          manual: runbook.md#a-sites-store
      - alert: FedlabelStoreLeaderUnstable
        expr: max by (job) (delta(fedlabel_store_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The store has held over 5 elections in 15 minutes."
          manual: runbook.md#the-store-keeps-changing-its-leader
      - alert: FedlabelStoreFull
        expr: max by (job) (fedlabel_store_full) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The store has reached its quota, and refuses writes."
          manual: runbook.md#the-store-reaches-its-quota
      - alert: FedlabelShardsUnderReplicated
        expr: max by (job) (fedlabel_shards{state="under_replicated"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some frames have only one copy."
          manual: runbook.md#replace-a-lost-host
      - alert: FedlabelShardsUnavailable
        expr: max by (job) (fedlabel_shards{state="unavailable"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Some shards have no running worker, so uploads fail."
          manual: runbook.md#uploads-fail-or-coverage-is-below-100
      - alert: FedlabelRepliesFailing
        expr: increase(fedlabel_failed_replies_total[1h]) > 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot answer the coordinator's requests."
          manual: runbook.md#a-server-logs-cannot-answer-a-request
      - alert: FedlabelCertificateExpiring
        expr: fedlabel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          manual: deployment.md#change-a-site
      - alert: FedlabelCompanyCertificateExpiring
        expr: fedlabel_company_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The company's certificate at {{ $labels.instance }} expires within 7 days."
          manual: company.md#the-companys-certificate
      - alert: FedlabelContinuousBackupLate
        expr: min by (job) (fedlabel_backup_age_seconds and fedlabel_backup_continuous == 1) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup is over 5 minutes behind."
          manual: storage.md#backup
      - alert: FedlabelBackupOld
        expr: min by (job) (fedlabel_backup_age_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The newest backup is over 2 days old."
          manual: storage.md#backup
      - alert: FedlabelBlockingBatch
        expr: max by (job) (fedlabel_blocking_batch) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The alliance is waiting for this site's experts."
          manual: deployment.md#calendars
      - alert: FedlabelQualityDropped
        expr: max by (job) (fedlabel_quality_warnings) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The model's quality has dropped, or the features have drifted."
          manual: maintenance.md#quality-and-drift
      - alert: FedlabelStatusWarning
        expr: max by (job) (fedlabel_warnings) > 0
        for: 2h
        labels: {severity: info}
        annotations:
          summary: "fedlabel status has shown a warning for 2 hours."
          manual: runbook.md
