//! The page, as one document that loads nothing else.

macro_rules! source {
    ($($name:literal),*) => {
        concat!($(include_str!(concat!("../../../../console/", $name))),*)
    };
}

const HTML: &str = source!("index.html");
const STYLE: &str = source!("style.css");
const SHARED: &str = source!("draw.js", "promises.js", "handovers.js", "plots.js");

/// A page that asks the server for views.
pub fn live() -> String {
    assemble(HTML, &[SHARED, source!("land.js", "schematic.js", "geography.js", "live.js")].concat())
}

/// A page that holds its one view, given as JSON.
pub fn report(view: &str) -> String {
    // Names and messages must not be able to end the script.
    let view = view.replace('<', "\\u003c");
    assemble(HTML, &format!("{SHARED}{}showReport({view});", source!("breakdown.js", "report.js")))
}

/// The page of a real cluster.
pub fn fleet() -> String {
    let style = concat!("<style>\n", source!("fleet/style.css"), "</style>\n</head>");
    let script = source!("draw.js", "land.js", "fleet/update.js", "fleet/parts.js", "fleet/main.js");
    assemble(&source!("fleet/index.html").replace("</head>", style), script)
}

fn assemble(html: &str, script: &str) -> String {
    let page = html.replace("<!-- style -->", &format!("<style>\n{STYLE}</style>"));
    page.replace("<!-- script -->", &format!("<script type=\"module\">\n{script}</script>"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_in_a_view_cannot_end_the_script() {
        let page = super::report(r#"{"name":"</script><script>alert(1)"}"#);
        assert_eq!(page.matches("</script>").count(), 1);
    }
}
