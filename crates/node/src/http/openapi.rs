//! The parts of the OpenAPI description that all operations share.

use serde_json::Value;
use slotledger_http_api::ProblemDocument;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, Response};
use utoipa::{PartialSchema, ToSchema};

use super::problem::PROBLEM_MEDIA_TYPE;

const SECURITY_SCHEME: &str = "bearer";
const COMMON_ERRORS: [(&str, &str); 4] = [
    ("400", "A parameter or the body is malformed"),
    ("401", "The request has no valid token"),
    ("429", "The token's request rate or the depot's airtime is used up; see Retry-After"),
    ("503", "The node has not caught up, is cut off, is below min_height or has no free connection; see Retry-After"),
];
const BODY_ERRORS: [(&str, &str); 3] = [
    ("408", "The body did not arrive within 10 s"),
    ("413", "The body exceeds 16 KiB, for a proposal 92 KiB, or for a series 4 MiB or 20,000 entries"),
    ("422", "The body is not valid, or the node needs the answer to a `question`"),
];

/// Adds the title, the token and the common errors to `description`, and returns it as JSON.
pub(super) fn complete_description(mut description: OpenApi) -> String {
    description.info = Info::new("slotledger node", env!("CARGO_PKG_VERSION"));
    description.security = Some(vec![SecurityRequirement::new(SECURITY_SCHEME, [""; 0])]);
    let components = description.components.get_or_insert_default();
    components.add_security_scheme(SECURITY_SCHEME, SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    let mut schemas = vec![(ProblemDocument::name().into(), ProblemDocument::schema())];
    ProblemDocument::schemas(&mut schemas);
    components.schemas.extend(schemas);
    let api_paths = description.paths.paths.iter_mut().filter(|(path, _)| path.starts_with("/v1/"));
    api_paths
        .flat_map(|(_, item)| [&mut item.get, &mut item.post, &mut item.put, &mut item.delete])
        .flatten()
        .for_each(add_error_responses);
    let mut json = serde_json::to_value(description).expect("the description is serializable");
    describe_unsigned_integers(&mut json);
    json.to_string()
}

/// Gives each unsigned integer its registered format, which utoipa spells `u-int32`, and an explicit maximum.
fn describe_unsigned_integers(json: &mut Value) {
    match json {
        Value::Array(values) => values.iter_mut().for_each(describe_unsigned_integers),
        Value::Object(object) => {
            object.values_mut().for_each(describe_unsigned_integers);
            let get_bit_count = || object.get("format")?.as_str()?.strip_prefix("u-int")?.parse::<u32>().ok();
            if let Some(bit_count) = get_bit_count() {
                object.insert("format".into(), format!("uint{bit_count}").into());
                object.entry("maximum").or_insert((u64::MAX >> (u64::BITS - bit_count)).into());
            }
        }
        _ => {}
    }
}

fn add_error_responses(operation: &mut Operation) {
    let responses = &mut operation.responses.responses;
    let body_errors = operation.request_body.iter().flat_map(|_| BODY_ERRORS);
    for (status, description) in COMMON_ERRORS.into_iter().chain(body_errors) {
        responses.insert(status.into(), Response::new(description).into());
    }
    for (_, response) in responses.iter_mut().filter(|(status, _)| !status.starts_with('2')) {
        if let RefOr::T(response) = response {
            let content = Content::new(Some(Ref::from_schema_name(ProblemDocument::name())));
            response.content.insert(PROBLEM_MEDIA_TYPE.into(), content.into());
        }
    }
}
