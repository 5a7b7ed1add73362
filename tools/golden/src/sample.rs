//! Makes up values of any type that can be deserialized, until every variant of every enum in it has
//! been used. So nobody has to remember to add a sample for a new variant or field.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

/// Values of `T` that together use every variant, each with the names of its fields and variants.
pub fn samples<T: Deserialize<'static>>() -> Vec<(T, String)> {
    let mut sampler = Sampler::default();
    let mut samples = Vec::new();
    loop {
        (sampler.count, sampler.is_novel) = (0, samples.is_empty());
        let value = T::deserialize(&mut sampler);
        let value =
            value.unwrap_or_else(|error| panic!("no sample of {}: {error}", type_name::<T>()));
        let names = std::mem::take(&mut sampler.names).join(" ");
        if sampler.is_novel {
            samples.push((value, names));
        }
        if sampler.enums.values().all(|&(uses, variants)| uses >= variants) {
            return samples;
        }
    }
}

/// A deserializer without input. Each collection gets one element, and each option a value.
#[derive(Default)]
struct Sampler {
    /// How often each enum was used, and how many variants it has. They take turns.
    enums: BTreeMap<&'static str, (usize, usize)>,
    /// Whether this value has used a variant for the first time.
    is_novel: bool,
    /// Makes the numbers in one value differ.
    count: u8,
    names: Vec<&'static str>,
}

impl Sampler {
    fn next(&mut self) -> u8 {
        self.count = (self.count + 1) % 100;
        self.count
    }

    fn items(&mut self, left: usize, names: &'static [&'static str]) -> Items<'_> {
        Items { sampler: self, left, names }
    }
}

/// Each number is about as large as its type allows, so that another width gives other bytes.
macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ty),*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(<$kind>::MAX / (8 as $kind) + self.next() as $kind)
        }
    )*};
}

macro_rules! others {
    ($($method:ident($($kind:ty),*) |$sampler:pat_param, $visitor:pat_param| $body:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, $(_: $kind,)* visitor: V) -> Result<V::Value, Error> {
            let ($sampler, $visitor) = (self, visitor);
            $body
        }
    )*};
}

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_i128 visit_i128 i128
    );

    others! {
        deserialize_bool() |_, visitor| visitor.visit_bool(true);
        deserialize_f32() |_, visitor| visitor.visit_f32(0.5);
        deserialize_f64() |_, visitor| visitor.visit_f64(0.5);
        deserialize_char() |_, visitor| visitor.visit_char('c');
        deserialize_str() |_, visitor| visitor.visit_borrowed_str("text");
        deserialize_string() |_, visitor| visitor.visit_borrowed_str("text");
        deserialize_bytes() |_, visitor| visitor.visit_borrowed_bytes(b"bytes");
        deserialize_byte_buf() |_, visitor| visitor.visit_borrowed_bytes(b"bytes");
        deserialize_unit() |_, visitor| visitor.visit_unit();
        deserialize_unit_struct(&'static str) |_, visitor| visitor.visit_unit();
        deserialize_option() |sampler, visitor| visitor.visit_some(sampler);
        deserialize_newtype_struct(&'static str) |sampler, visitor| visitor.visit_newtype_struct(sampler);
        deserialize_seq() |sampler, visitor| visitor.visit_seq(sampler.items(1, &[]));
        deserialize_map() |sampler, visitor| visitor.visit_map(sampler.items(1, &[]));
        deserialize_any() |_, _| Err(Error::custom("the type does not say what it expects"));
        deserialize_identifier() |sampler, visitor| sampler.deserialize_any(visitor);
        deserialize_ignored_any() |sampler, visitor| sampler.deserialize_any(visitor);
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(len, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(fields.len(), fields))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (uses, _) = self.enums.entry(type_name::<V::Value>()).or_insert((0, variants.len()));
        let index = *uses % variants.len();
        self.is_novel |= *uses < variants.len();
        *uses += 1;
        self.names.push(variants[index]);
        visitor.visit_enum(Variant { sampler: self, index: index as u32 })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The rest of a collection, a tuple or a struct.
struct Items<'a> {
    sampler: &'a mut Sampler,
    left: usize,
    names: &'static [&'static str],
}

impl SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.sampler.names.extend(self.names.split_off_first());
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'static>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'static>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    index: u32,
}

impl EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'static>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.deserialize_struct("", fields, visitor)
    }
}
