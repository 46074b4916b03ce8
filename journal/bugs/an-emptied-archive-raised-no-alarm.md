# An emptied archive raised no alarm

**Found by** a tester of the archive.

**How it showed** An archive's directory was moved away under load, as when a mount is lost or a bucket is emptied. The members reported no lag and no alarm, but nothing could be restored. That would have lasted until the next base, up to a day.
An idle cluster began a new archive, but no longer deleted old manifests.

**Cause** A busy writer creates the successor of the manifest that it last saw. That succeeds in an empty place, and the next look finds it. An idle one looks first, and counts from 1 again, but remembered up to which number it had deleted.

**Fix** Whenever the writer deletes old manifests, it checks that the last base's list and the first run after it exist, and otherwise raises the alarm. The remembered number follows the archive down.

**Cost** Up to eight requests for each 32 manifests. The operator must add the base. The alarm ends a minute after the writes do, and only `archive verify` finds other missing objects.

**Tests** `archive-emptied-under-sales`, `archive-emptied-while-idle`
