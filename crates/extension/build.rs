//! Generates, from the headers of the PostgreSQL that we build for, the declarations that pgrx lacks.
//!
//! `src/pg/sys/` explains the two modules that result. To use another function, variable, struct or
//! constant, add its header to `src/pg/sys/headers.h` and its name to a list here.

use std::error::Error;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use bindgen::callbacks::{IntKind, ParseCallbacks};
use quote::ToTokens;
use syn::parse_quote;

const HEADERS: &str = "src/pg/sys/headers.h";

/// Patterns for the names in `pg::sys`. Each function gets pgrx's guard against errors.
const GUARDED: &str = "
    _bt_compare
    _bt_getroot
    _bt_mkscankey
    ApplySetting
    Async_Listen
    Async_Notify
    Async_Unlisten
    AtAbort_Notify
    BackendIdGetProc
    ConstraintSetParentConstraint
    datum_image_eq
    disable_timeout
    enable_timeout_after
    enable_timeout_every
    ExecSetupPartitionTupleRouting
    find_inheritance_children
    format_procedure_qualified
    get_partition_parent
    get_relation_constraint_oid
    get_timeout_active
    get_timeout_indicator
    MatViewIncrementalMaintenanceIsEnabled
    LocalExecuteInvalidationMessage
    make_multirange
    map_partition_varattnos
    multirange_deserialize
    nextval_internal
    PartitionHasPendingDetach
    pgstat_get_xact_stack_level
    ProcNumberGetProc
    PreCommit_Notify
    RegisterTimeout
    RelationGetPartitionKey
    RelationGetPartitionQual
    SequenceChangePersistence
    SetMatViewPopulatedState
    ThereAreNoReadyPortals
    toast_flatten_tuple
    transformIndexStmt

    ClientAuthentication_hook(_type)?
    bytea_output
    fmgr_builtins
    fmgr_nbuiltins
    MyClientConnectionInfo
    PqCommMethods
    XactLastCommitEnd
    BackgroundWorkerList

    BTCycleId
    BTPageOpaqueData
    BTScanInsert(Data)?
    ByteaOutputType
    ClientConnectionInfo
    CopyFromRoutine
    CopyFromStateData
    CopySource
    EolType
    FmgrBuiltin
    FormData_pg_(constraint|depend|inherits|language|partitioned_table|sequence|sequence_data|ts_config|ts_dict)
    GIST(ScanOpaqueData|SearchHeapItem|STATE)
    GistNSN
    MultirangeType
    PartitionKey(Data)?
    PgStat_SubXactStatus
    PQcommMethods
    SharedInval.*(Msg|Message)
    timeout_handler_proc
    bkend
    RegisteredBgWorker
    TimeoutId
    UserAuth

    (C|INTERNAL|SQL)languageId
    .*IndexId
    .*RelationId
    Anum_pg_.*
    BTP_DELETED
    BTP_LEAF
    P_NONE
    ROLE_PG_.*
    SHAREDINVALRELCACHE_ID
";

/// Patterns for the functions in `pg::sys::unguarded`.
const UNGUARDED: &str = "
    AfterTriggerBeginQuery
    Async_Notify
    BeginCopyFrom
    build_column_default
    CopyErrorData
    CopyFrom
    datumIsEqual
    DecrTupleDescRefCount
    die
    errcode
    errfinish
    errhint
    errmsg_internal
    errstart
    EvalPlanQualEnd
    ExecCheckPermissions
    ExecCheckRTPerms
    ExecReScan
    ExecStoreAllNullTuple
    ExecutorStart
    FreeErrorData
    GetCurrentCommandId
    geterrcode
    hash_search_with_hash_value
    GetUserId
    gistrescan
    hash_seq_init
    hash_seq_search
    heap_endscan
    IncrTupleDescRefCount
    index_endscan
    index_insert
    index_insert_cleanup
    iswalpha
    LockRelationOid
    MemoryContextAlloc
    MemoryContextDelete
    MemoryContextMemAllocated
    MemoryContextRegisterResetCallback
    MemoryContextSetParent
    nextval
    nextval_internal
    nextval_oid
    pg_re_throw
    pq_buffer_has_data
    pq_buffer_remaining_data
    pq_endmsgread
    pq_getbyte
    pq_is_reading_msg
    pq_peekbyte
    pq_startmsgread
    RangeVarCallbackMaintainsTable
    RangeVarCallbackOwnsRelation
    RangeVarCallbackOwnsTable
    RegisterSnapshot
    relation_close
    RelationGetNumberOfBlocksInFork
    RelationIncrementReferenceCount
    ReleaseAndReadBuffer
    ReleaseBuffer
    ReScanExprContext
    ReThrowError
    SetTuplestoreDestReceiverParams
    setval3_oid
    setval_oid
    standard_ExecutorFinish
    standard_ExecutorRun
    standard_ExecutorStart
    standard_planner
    standard_ProcessUtility
    StatementCancelHandler
    str_tolower
    str_toupper
    tuplesort_getindextuple
    tuplesort_performsort
    tuplesort_putindextuplevalues
    UnregisterSnapshot
    wint_t
";

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    println!("cargo::rerun-if-env-changed=PGRX_PG_CONFIG_PATH");
    declare_version()?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let mut guarded = syn::parse_file(&generate(GUARDED)?)?;
    guarded.items.iter_mut().for_each(as_pgrx_would);
    fs::write(out.join("guarded.rs"), guarded.to_token_stream().to_string())?;
    fs::write(out.join("unguarded.rs"), generate(UNGUARDED)?)?;
    Ok(())
}

/// Sets `cfg(pg_before = "N")` for each later major version, so that code can say when a difference arose.
fn declare_version() -> Result<()> {
    let version = pg_config("--version")?;
    let digits = version.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty());
    let major: u32 = digits.ok_or("pg_config names no version")?.parse()?;
    if env::var_os(format!("CARGO_FEATURE_PG{major}")).is_none() {
        return Err(
            format!("pg_config is that of {version}, which needs the feature pg{major}").into()
        );
    }
    println!(r#"cargo::rustc-check-cfg=cfg(pg_before, values("16", "17", "18"))"#);
    (major + 1..=18).for_each(|later| println!(r#"cargo::rustc-cfg=pg_before="{later}""#));
    Ok(())
}

/// Puts pgrx's guard around functions, and gives the OIDs of built-in objects the type `Oid`.
fn as_pgrx_would(item: &mut syn::Item) {
    let is_oid = |name: String| name.ends_with("Id") || name.starts_with("ROLE_");
    match item {
        syn::Item::ForeignMod(block) => block.attrs.push(parse_quote!(#[pgrx::pg_guard])),
        syn::Item::Const(constant) if is_oid(constant.ident.to_string()) => {
            let (name, number) = (&constant.ident, &constant.expr);
            *constant = parse_quote!(pub const #name: Oid = Oid::from_u32(#number););
        }
        _ => {}
    }
}

/// Declares the items that match. Any other type that they mention is left to pgrx's `pg_sys`.
fn generate(patterns: &str) -> Result<String> {
    let bindings = bindgen::builder()
        .header(HEADERS)
        .clang_arg(format!("-I{}", pg_config("--includedir-server")?))
        .clang_args(pg_config("--cppflags")?.split_whitespace())
        .allowlist_item(patterns.split_whitespace().collect::<Vec<_>>().join("|"))
        .allowlist_recursively(false)
        .override_abi(bindgen::Abi::CUnwind, ".*")
        .default_enum_style(bindgen::EnumVariation::ModuleConsts)
        .rustified_non_exhaustive_enum("NodeTag")
        .enable_function_attribute_detection()
        .generate_comments(false)
        .layout_tests(false)
        .formatter(bindgen::Formatter::None)
        .parse_callbacks(Box::new(ColumnNumbers))
        .parse_callbacks(Box::new(bindgen::CargoCallbacks::new()))
        .generate()?;
    Ok(bindings.to_string())
}

fn pg_config(option: &str) -> Result<String> {
    let output = Command::new(env::var("PGRX_PG_CONFIG_PATH")?).arg(option).output()?;
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

/// Gives the numbers of the catalogs' columns the type that PostgreSQL's functions take them in.
#[derive(Debug)]
struct ColumnNumbers;

impl ParseCallbacks for ColumnNumbers {
    fn int_macro(&self, name: &str, _value: i64) -> Option<IntKind> {
        name.starts_with("Anum_").then_some(IntKind::I16)
    }
}
