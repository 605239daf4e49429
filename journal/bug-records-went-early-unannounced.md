# `incidents` did not say that the quota had taken records

**Found by** reading the documents against the promises: a storm that nears `retention.incident_quota` removes records before their 7 days.

**No fix keeps them.** A record has a tag and its evidence, so it takes some bytes, and a storm makes any number. The choices are to pass the quota and fill the disk that commits need, to stop the shard, to drop the newest or to drop the oldest. The last does least harm, and stays.

**What was wrong.** The node warned once in its log, but `incidents` took a missing start for records that had expired. It gave a storm too late a start and too small a count, with no word.

**Fix.** If a copy has dropped pages and is still near its quota, `incidents` names the shard and the time before which records may have gone.

**Test.** `KeptIncidents.EndlessLatenessStaysWithinTheQuota`.
