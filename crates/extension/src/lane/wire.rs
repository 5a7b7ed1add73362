//! Reads a client's parameters, and writes the messages that answer it.

use std::ffi::CStr;

use bytes::{Buf, BufMut};
use pgrx::pg_sys::{self, Datum, Oid};

use super::admission;
use crate::pg::backend::pointers;
use crate::pg::compat;

/// Takes the body of the first message, if all of it is there.
pub fn take_message<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.get(1..5)?.get_u32() as usize;
    input.split_off(..=length)?.get(5..)
}

pub fn put_message(out: &mut Vec<u8>, kind: u8, put_body: impl FnOnce(&mut Vec<u8>)) {
    out.push(kind);
    let at = out.len();
    out.put_u32(0);
    put_body(out);
    let length = (out.len() - at) as u32;
    (&mut out[at..]).put_u32(length);
}

/// Takes a list of formats, and says for each of `count` values whether it is binary.
pub fn take_formats(bind: &mut &[u8], count: usize) -> Option<Vec<bool>> {
    let listed = 0..bind.try_get_u16().ok()?;
    let formats = listed.map(|_| bind.try_get_u16().ok().filter(|&it| it < 2).map(|it| it == 1));
    let formats: Vec<_> = formats.collect::<Option<_>>()?;
    match formats[..] {
        [] => Some(vec![false; count]),
        [all] => Some(vec![all; count]),
        _ => (formats.len() == count).then_some(formats),
    }
}

/// Takes the parameters of a Bind, unless they are malformed or may read the clock.
pub fn take_parameters(bind: &mut &[u8], types: &[Oid]) -> Option<pg_sys::ParamListInfo> {
    let formats = take_formats(bind, types.len())?;
    bind.try_get_u16().ok().filter(|&count| usize::from(count) == types.len())?;
    // SAFETY: the list has a place for each type.
    unsafe {
        let list = pg_sys::makeParamList(types.len() as _);
        for (at, (&ptype, is_binary)) in types.iter().zip(formats).enumerate() {
            let (value, isnull) = match bind.try_get_i32().ok()? {
                -1 => (Datum::null(), true),
                length => {
                    (read_value(bind.split_off(..length as usize)?, ptype, is_binary)?, false)
                }
            };
            let pflags = pg_sys::PARAM_FLAG_CONST as _;
            *(*list).params.as_mut_ptr().add(at) =
                pg_sys::ParamExternData { value, isnull, pflags, ptype };
        }
        Some(list)
    }
}

fn read_value(bytes: &[u8], of_type: Oid, is_binary: bool) -> Option<Datum> {
    let (mut function, mut parameter, length) = (Oid::INVALID, Oid::INVALID, bytes.len() as i32);
    // SAFETY: the copy ends in a zero, as both kinds of function expect.
    unsafe {
        let data = pg_sys::palloc0(bytes.len() + 1).cast::<std::ffi::c_char>();
        data.copy_from_nonoverlapping(bytes.as_ptr().cast(), bytes.len());
        if is_binary {
            let mut input =
                pg_sys::StringInfoData { data, len: length, maxlen: length + 1, cursor: 0 };
            pg_sys::getTypeBinaryInputInfo(of_type, &mut function, &mut parameter);
            let value = pg_sys::OidReceiveFunctionCall(function, &mut input, parameter, -1);
            return (input.cursor == length).then_some(value);
        }
        pg_sys::pg_verifymbstr(data, length, false);
        if admission::is_time(of_type) && interlock_link::has_clock_word(bytes) {
            return None;
        }
        pg_sys::getTypeInputInfo(of_type, &mut function, &mut parameter);
        Some(pg_sys::OidInputFunctionCall(function, data, parameter, -1))
    }
}

/// # Safety
/// The executor has started `query`, and `targets` is its statement's target list.
pub unsafe fn put_description(
    out: &mut Vec<u8>,
    query: &pg_sys::QueryDesc,
    targets: *mut pg_sys::List,
    formats: &[bool],
) {
    // SAFETY: as the caller promises.
    put_message(out, b'T', |out| unsafe {
        out.put_u16(formats.len() as u16);
        let targets = pointers::<pg_sys::TargetEntry>(targets).filter(|&it| !(*it).resjunk);
        for ((column, target), &is_binary) in
            compat::attributes(query.tupDesc).iter().zip(targets).zip(formats)
        {
            out.put_slice(CStr::from_ptr(column.attname.data.as_ptr()).to_bytes_with_nul());
            out.put_u32((*target).resorigtbl.to_u32());
            out.put_i16((*target).resorigcol);
            out.put_u32(column.atttypid.to_u32());
            out.put_i16(column.attlen);
            out.put_i32(column.atttypmod);
            out.put_u16(is_binary.into());
        }
    });
}

/// # Safety
/// The slot holds a row.
pub unsafe fn put_row(out: &mut Vec<u8>, row: *mut pg_sys::TupleTableSlot, formats: &[bool]) {
    // SAFETY: as the caller promises.
    put_message(out, b'D', |out| unsafe {
        pg_sys::slot_getallattrs(row);
        out.put_u16(formats.len() as u16);
        for (at, column) in compat::attributes((*row).tts_tupleDescriptor).iter().enumerate() {
            let (mut function, value) = (Oid::INVALID, *(*row).tts_values.add(at));
            let bytes = if *(*row).tts_isnull.add(at) {
                None
            } else if formats[at] {
                pg_sys::getTypeBinaryOutputInfo(column.atttypid, &mut function, &mut false);
                Some(pgrx::varlena_to_byte_slice(pg_sys::OidSendFunctionCall(function, value)))
            } else {
                pg_sys::getTypeOutputInfo(column.atttypid, &mut function, &mut false);
                Some(CStr::from_ptr(pg_sys::OidOutputFunctionCall(function, value)).to_bytes())
            };
            out.put_i32(bytes.map_or(-1, |it| it.len() as i32));
            out.put_slice(bytes.unwrap_or_default());
        }
    });
}
