//! The schedules in `cron.job`, read as pg_cron reads them.
//!
//! Libraries for cron's syntax differ from it in the corners: when the two fields for days are joined
//! by "and", what a backward range means, and what may follow the fifth field.

use jiff::civil::DateTime;

const MONTHS: &[&str] =
    &["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const WEEKDAYS: &[&str] = &["sun", "mon", "tue", "wed", "thu", "fri", "sat"];

/// When a job fires.
#[derive(Debug, PartialEq, Eq)]
pub enum Schedule {
    Calendar(Calendar),
    /// Every so many seconds.
    Interval(i64),
    /// Whenever a scheduler starts.
    Reboot,
}

/// The five fields of a schedule, each with a bit for every value that matches.
#[derive(Debug, PartialEq, Eq)]
pub struct Calendar {
    minutes: u64,
    hours: u64,
    days: u64,
    months: u64,
    weekdays: u64,
    /// The day was given as `$`, the last of its month.
    is_last_day: bool,
    /// A day must match both of its fields if one starts with `*`, and otherwise either.
    needs_both_days: bool,
}

/// A minute, as pg_cron's settings have it read.
#[derive(Clone, Copy)]
pub struct Minute {
    /// In `cron.timezone`.
    pub local: DateTime,
    /// `cron.match_dom_and_dow` is on, so its day must match both fields of every schedule.
    pub needs_both_days: bool,
}

impl Schedule {
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.to_ascii_lowercase();
        let lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
        let words: Vec<_> = lines.flat_map(str::split_whitespace).collect();
        match words[..] {
            ["@reboot" | "@restart", ..] => Some(Self::Reboot),
            ["@yearly" | "@annually", ..] => Self::parse("0 0 1 1 *"),
            ["@monthly", ..] => Self::parse("0 0 1 * *"),
            ["@weekly", ..] => Self::parse("0 0 * * 0"),
            ["@daily" | "@midnight", ..] => Self::parse("0 0 * * *"),
            ["@hourly", ..] => Self::parse("0 * * * *"),
            [minute, hour, day, month, weekday, ..] => Some(Self::Calendar(Calendar {
                minutes: field(minute, 0, 59, &[])?,
                hours: field(hour, 0, 23, &[])?,
                days: if day == "$" { 0 } else { field(day, 1, 31, &[])? },
                months: field(month, 1, 12, MONTHS)?,
                // Sunday is both 0 and 7.
                weekdays: field(weekday, 0, 7, WEEKDAYS).map(|bits| bits | bits >> 7)?,
                is_last_day: day == "$",
                needs_both_days: day.starts_with('*') || weekday.starts_with('*'),
            })),
            _ => {
                let joined = words.concat();
                let count = joined.strip_suffix("seconds").or(joined.strip_suffix("second"))?;
                count.parse().ok().filter(|it| (1..60).contains(it)).map(Self::Interval)
            }
        }
    }
}

impl Calendar {
    /// Whether it fires in this minute.
    pub fn matches(&self, Minute { local: time, needs_both_days }: Minute) -> bool {
        let has = |bits: u64, value: i8| bits >> value & 1 == 1;
        let day =
            has(self.days, time.day()) || self.is_last_day && time.day() == time.days_in_month();
        let weekday = has(self.weekdays, time.weekday().to_sunday_zero_offset());
        has(self.minutes, time.minute())
            && has(self.hours, time.hour())
            && has(self.months, time.month())
            && if self.needs_both_days || needs_both_days { day && weekday } else { day || weekday }
    }
}

/// Reads a list of ranges, such as `1,10-20/2`. `names` stand for the values from `low` on.
fn field(text: &str, low: usize, high: usize, names: &[&str]) -> Option<u64> {
    let value = |word: &str| {
        let named = names.iter().position(|name| *name == word).map(|index| low + index);
        named.or(word.parse().ok()).filter(|it| (low..=high).contains(it))
    };
    // pg_cron ignores the rest of a field from the first character that it does not expect.
    let mut text = text.split(|it: char| !it.is_ascii_alphanumeric() && !"*,-/".contains(it));
    text.next()?.split(',').try_fold(0, |bits, item| {
        let (range, step) = item.split_once('/').unwrap_or((item, "1"));
        let (first, last) = match range.split_once('-') {
            _ if range.starts_with('*') => (low, high),
            Some((first, last)) => (value(first)?, value(last)?),
            // Versions before 1.6 accept a step after a single value, and ignore it.
            None => (value(range)?, value(range)?),
        };
        let step = step.parse().ok().filter(|&it: &usize| it > 0)?;
        Some((first..=last).step_by(step).fold(bits, |bits, it| bits | 1 << it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fires(text: &str, time: &str, needs_both_days: bool) -> bool {
        let Some(Schedule::Calendar(calendar)) = Schedule::parse(text) else { panic!("{text}") };
        calendar.matches(Minute { local: time.parse().unwrap(), needs_both_days })
    }

    #[test]
    fn calendars_match_the_minutes_that_pg_cron_would() {
        // The 3rd of January 2027 is a Sunday.
        for (text, hit, miss) in [
            ("*/15 9-17 * * *", "2027-01-04T17:45", "2027-01-04T17:50"),
            ("5,10-20/5 * * JAN-mar *", "2027-03-04T00:15", "2027-04-04T00:15"),
            ("0 0 * * 7", "2027-01-03T00:00", "2027-01-04T00:00"),
            ("0 0 13 * fri", "2027-01-08T00:00", "2027-01-09T00:00"),
            ("0 0 13 * fri", "2027-01-13T00:00", "2027-01-14T00:00"),
            ("0 0 */2 * fri", "2027-01-15T00:00", "2027-01-08T00:00"),
            ("0 12 $ * *", "2028-02-29T12:00", "2028-02-28T12:00"),
            ("30 * * * * 5", "2027-01-04T03:30", "2027-01-04T03:31"),
            ("@weekly", "2027-01-03T00:00", "2027-01-04T00:00"),
            ("# at noon\n0 12 * * *", "2027-01-03T12:00", "2027-01-03T00:00"),
        ] {
            assert!(fires(text, hit, false), "{text}");
            assert!(!fires(text, miss, false), "{text}");
        }
    }

    #[test]
    fn a_setting_makes_a_day_match_both_of_its_fields() {
        let first_sunday = |time| fires("0 5 1-7 * 0", time, true);
        let days = ["2027-01-03T05:00", "2027-01-04T05:00", "2027-01-10T05:00"];
        assert_eq!(days.map(first_sunday), [true, false, false]);
    }

    #[test]
    fn other_schedules_are_understood_or_rejected() {
        assert_eq!(Schedule::parse(" 5 Seconds"), Some(Schedule::Interval(5)));
        assert_eq!(Schedule::parse("@reboot"), Some(Schedule::Reboot));
        for text in ["", "60 seconds", "60 * * * *", "*/0 * * * *", "* * 0 * *", "* * * *"] {
            assert_eq!(Schedule::parse(text), None, "{text}");
        }
    }
}
