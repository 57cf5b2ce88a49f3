//! The depot console's static files, which are embedded in the binary.

use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, Uri};
use axum::response::IntoResponse;

use super::problem::Problem;

#[derive(rust_embed::Embed)]
#[folder = "console"]
#[allow_missing = true]
struct ConsoleFiles;

/// Answers every request that matches no route.
pub(super) async fn get_file(method: Method, uri: Uri) -> Result<impl IntoResponse, Problem> {
    let name = uri.path().strip_prefix('/').filter(|name| !name.is_empty()).unwrap_or("index.html");
    let file = ConsoleFiles::get(name)
        .filter(|_| matches!(method, Method::GET | Method::HEAD))
        .ok_or_else(|| Problem::not_found(format!("no route for {method} {}; see /openapi.json", uri.path())))?;
    Ok(([(CONTENT_TYPE, file.metadata.mimetype().to_owned())], file.data))
}
