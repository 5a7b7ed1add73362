//! Decides how much released log to keep for members that are away.

/// A log may reach twice its retention before its member gives up catching up. So it keeps one part
/// in this many of the room that it could take.
const ROOM_PARTS: u64 = 3;

/// Close to three hours at 30,000 sales a second.
const BYTES_MAX: u64 = 100 << 30;

/// With less, a restart would cost a state transfer, and the disk would gain next to nothing.
const BYTES_MIN: u64 = 16 << 20;

/// Beyond its nominal size, a log leaves one part in this many of the volume alone.
const RESERVE_PARTS: u64 = 10;

/// The file system that a log is on.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    pub size_bytes: u64,
    pub free_bytes: u64,
}

impl Volume {
    /// The retention for a log that now takes `log_bytes`: more than `nominal_bytes` if there is
    /// plenty of room, and less if there is little.
    ///
    /// A log within it is at most half as large as the free room. So however many logs share the
    /// volume, they leave room, and they shrink as anything else grows.
    pub fn retention_bytes(self, log_bytes: u64, nominal_bytes: u64) -> u64 {
        let room_bytes = self.free_bytes + log_bytes;
        let spare_bytes = room_bytes.saturating_sub(self.size_bytes / RESERVE_PARTS);
        let least_bytes = (room_bytes / ROOM_PARTS).max(BYTES_MIN).min(nominal_bytes);
        (spare_bytes / ROOM_PARTS).min(BYTES_MAX).max(least_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    #[test]
    fn a_log_covers_over_an_hour_if_the_disk_has_room() {
        let kept = |size, free, log| {
            let volume = Volume { size_bytes: size * GB, free_bytes: free * GB };
            volume.retention_bytes(log * GB, 4 * GB) / GB
        };
        assert_eq!(kept(1500, 700, 0), 100);
        assert_eq!(kept(120, 120, 0), 36);
        assert_eq!(kept(120, 84, 36), 36, "its own growth changes nothing");
        assert_eq!(kept(1500, 100, 0), 4);
        assert_eq!(kept(1500, 3, 3), 2);
    }

    #[test]
    fn dozens_of_logs_leave_room_on_their_disk_and_give_way_to_a_database() {
        const SEGMENT_BYTES: u64 = 32 << 20;
        let (size_bytes, mut logs) = (250 * GB, [0; 60]);
        for database_bytes in (0..=240 * GB).step_by(SEGMENT_BYTES as usize) {
            for at in 0..logs.len() {
                logs[at] += SEGMENT_BYTES;
                let used_bytes = database_bytes + logs.iter().sum::<u64>();
                assert!(used_bytes + 4 * SEGMENT_BYTES < size_bytes, "{database_bytes}");
                let volume = Volume { size_bytes, free_bytes: size_bytes - used_bytes };
                logs[at] = logs[at].min(volume.retention_bytes(logs[at], 4 * GB));
            }
        }
    }
}
