//! Reads a client's parameters, and writes the messages that answer it.

use std::ffi::{CStr, c_char};

use bytes::{Buf, BufMut};
use interlock_link::lane::Reason;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, DestReceiver, FmgrInfo, Oid, TupleTableSlot};

use super::admission::is_plain_type;
use super::attempt::stop;
use crate::pg::backend::pointers;
use crate::pg::compat;

/// A longer reply comes from an ordinary backend, which need not hold all of it at once.
const REPLY_BYTES_MAX: usize = 32 << 10;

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

/// The types of a statement's parameters and results, with their functions for text and for binary.
pub struct Signature {
    parameters: Vec<Parameter>,
    /// None if it returns no rows.
    columns: Option<Vec<Column>>,
}

struct Parameter {
    of_type: Oid,
    readers: [FmgrInfo; 2],
    /// What those take besides the value.
    argument: Oid,
}

struct Column {
    writers: [FmgrInfo; 2],
    /// Its part of a RowDescription, up to the format.
    description: Vec<u8>,
    /// As the last Bind has asked.
    is_binary: bool,
}

/// The formats in a Bind.
struct Formats<'a>(&'a [[u8; 2]]);

impl<'a> Formats<'a> {
    /// Takes the list for `count` values.
    fn take(bind: &mut &'a [u8], count: usize) -> Option<Self> {
        let listed = usize::from(bind.try_get_u16().ok()?);
        let formats = bind.split_off(..2 * listed)?.as_chunks().0;
        let are_known = formats.iter().all(|it| matches!(it, [0, 0 | 1]));
        (are_known && (listed <= 1 || listed == count)).then_some(Self(formats))
    }

    fn is_binary(&self, at: usize) -> bool {
        self.0.get(at).or(self.0.first()) == Some(&[0, 1])
    }
}

impl Signature {
    /// Returns nothing unless all the types are plain. It must not outlive the source.
    ///
    /// # Safety
    /// The source is complete.
    pub unsafe fn of(source: *mut pg_sys::CachedPlanSource) -> Option<Self> {
        // SAFETY: as the caller promises.
        unsafe {
            let memory = (*source).context;
            let types = (0..(*source).num_params as usize).map(|at| *(*source).param_types.add(at));
            let parameters = types.map(|it| Parameter::of(it, memory)).collect::<Option<_>>()?;
            if (*source).resultDesc.is_null() {
                return Some(Self { parameters, columns: None });
            }
            let targets = pg_sys::CachedPlanGetTargetList(source, std::ptr::null_mut());
            let targets = pointers::<pg_sys::TargetEntry>(targets).filter(|&it| !(*it).resjunk);
            let columns = compat::attributes((*source).resultDesc).iter().zip(targets);
            let columns = columns.map(|(it, target)| Column::of(it, &*target, memory));
            Some(Self { parameters, columns: Some(columns.collect::<Option<_>>()?) })
        }
    }

    /// Reads the body of a Bind after its names, unless that is malformed.
    pub fn bind(&mut self, mut bind: &[u8]) -> Option<pg_sys::ParamListInfo> {
        let count = self.parameters.len();
        let formats = Formats::take(&mut bind, count)?;
        bind.try_get_u16().ok().filter(|&it| usize::from(it) == count)?;
        // SAFETY: it only allocates. PostgreSQL plans a statement without a list only once.
        let list = unsafe {
            if count == 0 { std::ptr::null_mut() } else { pg_sys::makeParamList(count as _) }
        };
        for (at, parameter) in self.parameters.iter_mut().enumerate() {
            let bytes = match bind.try_get_i32().ok()? {
                -1 => None,
                length => Some(bind.split_off(..length as usize)?),
            };
            let value = parameter.read(bytes, formats.is_binary(at))?;
            let (isnull, pflags, ptype) =
                (bytes.is_none(), pg_sys::PARAM_FLAG_CONST as _, parameter.of_type);
            // SAFETY: the list has a place for each parameter.
            unsafe {
                *(*list).params.as_mut_ptr().add(at) =
                    pg_sys::ParamExternData { value, isnull, pflags, ptype }
            };
        }
        let columns = self.columns.as_deref_mut().unwrap_or_default();
        let formats = Formats::take(&mut bind, columns.len())?;
        columns.iter_mut().enumerate().for_each(|(at, it)| it.is_binary = formats.is_binary(at));
        bind.is_empty().then_some(list)
    }

    /// Appends the messages that come before the rows.
    pub fn put_preamble(&self, out: &mut Vec<u8>, describes: bool) {
        if describes {
            self.put_parameters(out);
        }
        put_message(out, b'2', |_| {});
        if describes {
            self.put_columns(out, |it| it.is_binary);
        }
    }

    /// Appends the answer to a Describe of the statement.
    pub fn put_description(&self, out: &mut Vec<u8>) {
        self.put_parameters(out);
        self.put_columns(out, |_| false);
    }

    fn put_parameters(&self, out: &mut Vec<u8>) {
        put_message(out, b't', |out| {
            out.put_u16(self.parameters.len() as u16);
            self.parameters.iter().for_each(|it| out.put_u32(it.of_type.to_u32()));
        });
    }

    fn put_columns(&self, out: &mut Vec<u8>, is_binary: impl Fn(&Column) -> bool) {
        let Some(columns) = &self.columns else { return put_message(out, b'n', |_| {}) };
        put_message(out, b'T', |out| {
            out.put_u16(columns.len() as u16);
            for column in columns {
                out.put_slice(&column.description);
                out.put_u16(is_binary(column).into());
            }
        });
    }
}

/// Looks functions up. What they remember between calls goes into `memory`.
fn look_up(functions: [Oid; 2], memory: pg_sys::MemoryContext) -> [FmgrInfo; 2] {
    functions.map(|function| {
        let mut found = FmgrInfo::default();
        // SAFETY: a type names only functions that exist.
        unsafe { pg_sys::fmgr_info_cxt(function, &mut found, memory) };
        found
    })
}

impl Parameter {
    fn of(of_type: Oid, memory: pg_sys::MemoryContext) -> Option<Self> {
        let [mut text, mut binary, mut argument] = [Oid::INVALID; 3];
        // SAFETY: a plain type has both functions.
        is_plain_type(of_type).then(|| unsafe {
            pg_sys::getTypeInputInfo(of_type, &mut text, &mut argument);
            pg_sys::getTypeBinaryInputInfo(of_type, &mut binary, &mut argument);
            Self { of_type, readers: look_up([text, binary], memory), argument }
        })
    }

    /// A null is read too, since a domain may refuse it.
    fn read(&mut self, bytes: Option<&[u8]>, is_binary: bool) -> Option<Datum> {
        let [from_text, from_binary] = &mut self.readers;
        // SAFETY: the copy ends in a zero, as both kinds of function expect.
        unsafe {
            let Some(bytes) = bytes else {
                return Some(pg_sys::InputFunctionCall(
                    from_text,
                    std::ptr::null_mut(),
                    self.argument,
                    -1,
                ));
            };
            let (data, len) =
                (pg_sys::palloc0(bytes.len() + 1).cast::<c_char>(), bytes.len() as i32);
            data.copy_from_nonoverlapping(bytes.as_ptr().cast(), bytes.len());
            if is_binary {
                let mut input = pg_sys::StringInfoData { data, len, maxlen: len + 1, cursor: 0 };
                let value = pg_sys::ReceiveFunctionCall(from_binary, &mut input, self.argument, -1);
                return (input.cursor == len).then_some(value);
            }
            pg_sys::pg_verifymbstr(data, len, false);
            Some(pg_sys::InputFunctionCall(from_text, data, self.argument, -1))
        }
    }
}

impl Column {
    fn of(
        column: &pg_sys::FormData_pg_attribute,
        target: &pg_sys::TargetEntry,
        memory: pg_sys::MemoryContext,
    ) -> Option<Self> {
        let (mut text, mut binary, mut modifier) = (Oid::INVALID, Oid::INVALID, column.atttypmod);
        // SAFETY: a plain type has both functions, and a name ends in a zero.
        is_plain_type(column.atttypid).then(|| unsafe {
            pg_sys::getTypeOutputInfo(column.atttypid, &mut text, &mut false);
            pg_sys::getTypeBinaryOutputInfo(column.atttypid, &mut binary, &mut false);
            let mut description =
                CStr::from_ptr(column.attname.data.as_ptr()).to_bytes_with_nul().to_vec();
            description.put_u32(target.resorigtbl.to_u32());
            description.put_i16(target.resorigcol);
            description
                .put_u32(pg_sys::getBaseTypeAndTypmod(column.atttypid, &mut modifier).to_u32());
            description.put_i16(column.attlen);
            description.put_i32(modifier);
            Self { writers: look_up([text, binary], memory), description, is_binary: false }
        })
    }

    unsafe fn write<'a>(&mut self, value: Datum) -> &'a [u8] {
        let [to_text, to_binary] = &mut self.writers;
        // SAFETY: the caller passes a value of this column, and uses the result before it is freed.
        unsafe {
            match self.is_binary {
                true => pgrx::varlena_to_byte_slice(pg_sys::SendFunctionCall(to_binary, value)),
                false => CStr::from_ptr(pg_sys::OutputFunctionCall(to_text, value)).to_bytes(),
            }
        }
    }
}

/// Turns the rows that an executor returns into DataRows.
#[repr(C)]
pub struct Receiver<'a> {
    methods: DestReceiver,
    columns: &'a mut [Column],
    out: &'a mut Vec<u8>,
    /// That of the statement. The executor's own may be kept for later ones.
    memory: pg_sys::MemoryContext,
}

impl<'a> Receiver<'a> {
    pub fn new(signature: &'a mut Signature, out: &'a mut Vec<u8>) -> Self {
        // SAFETY: plain globals.
        let (idle, memory) = unsafe { (*pg_sys::None_Receiver, pg_sys::CurrentMemoryContext) };
        let columns = signature.columns.as_deref_mut().unwrap_or_default();
        Self { methods: DestReceiver { receiveSlot: Some(receive), ..idle }, columns, out, memory }
    }

    pub fn as_ptr(&mut self) -> *mut DestReceiver {
        std::ptr::from_mut(self).cast()
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn receive(row: *mut TupleTableSlot, receiver: *mut DestReceiver) -> bool {
    // SAFETY: the executor passes our receiver, and a row with its columns.
    unsafe {
        let Receiver { columns, out, memory, .. } = &mut *receiver.cast();
        let before = pg_sys::MemoryContextSwitchTo(*memory);
        pg_sys::slot_getallattrs(row);
        put_message(out, b'D', |out| {
            out.put_u16(columns.len() as u16);
            for (at, column) in columns.iter_mut().enumerate() {
                let is_null = *(*row).tts_isnull.add(at);
                let bytes = (!is_null).then(|| column.write(*(*row).tts_values.add(at)));
                if out.len() + bytes.map_or(0, <[u8]>::len) > REPLY_BYTES_MAX {
                    stop(Reason::Slow);
                }
                out.put_i32(bytes.map_or(-1, |it| it.len() as i32));
                out.put_slice(bytes.unwrap_or_default());
            }
        });
        pg_sys::MemoryContextSwitchTo(before);
    }
    true
}
