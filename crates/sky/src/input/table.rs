//! CSV files.

pub struct Table {
    /// Without comments and empty rows.
    pub rows: Vec<Row>,
    has_decimal_commas: bool,
}

pub struct Row {
    pub line: usize,
    pub cells: Vec<String>,
}

impl Table {
    /// The separator is the one that most lines have. Of equals, the last of these wins, since a spreadsheet that
    /// writes decimal commas separates by semicolons.
    const SEPARATORS: [char; 4] = [' ', '\t', ',', ';'];

    pub fn parse(text: &str) -> Result<Self, String> {
        // Comments are blanked, and not removed, so that lines keep their numbers.
        let text = text.replace("\r\n", "\n");
        let lines: Vec<_> =
            text.split(['\r', '\n']).map(|line| if is_comment(line) { "" } else { line }).collect();
        let text = lines.join("\n");
        let lines_with =
            |separator: &char| lines.iter().filter(|line| line.trim().contains(*separator)).count();
        let separator = Self::SEPARATORS.into_iter().max_by_key(lines_with).expect("there are four");
        let mut reader = csv::ReaderBuilder::new();
        reader.delimiter(separator as u8).has_headers(false).flexible(true).trim(csv::Trim::All);
        let mut rows = Vec::new();
        for record in reader.from_reader(text.as_bytes()).records() {
            let record = record.map_err(|error| error.to_string())?;
            // A record's position is the end of the one before, ahead of any line breaks between them.
            let at = record.position().expect("it was read from text");
            let line = at.line() as usize
                + text.bytes().skip(at.byte() as usize).take_while(|&it| it == b'\n').count();
            let cells = record.iter().filter(|cell| separator != ' ' || !cell.is_empty());
            rows.push(Row { line, cells: cells.map(str::to_owned).collect() });
        }
        rows.retain(|row| row.filled().next().is_some());
        let has_comma = |cell: &String| cell.contains(',') && is_numeric(cell);
        let has_decimal_commas = separator == ';' && rows.iter().flat_map(|row| &row.cells).any(has_comma);
        Ok(Self { rows, has_decimal_commas })
    }

    /// Removes the first row that has one of the `names` of each column, and any titles above it. Returns it, with
    /// the places of those columns. Case and punctuation in a name do not matter.
    pub fn take_header<const N: usize>(&mut self, names: [&[&str]; N]) -> Result<(Row, [usize; N]), String> {
        let plain = |name: &str| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let columns = |row: &Row| {
            let column = |names: &&[&str]| {
                row.cells.iter().position(|cell| names.iter().any(|name| plain(name) == plain(cell)))
            };
            names.iter().map(column).collect::<Option<Vec<_>>>()?.try_into().ok()
        };
        let mut above_data = self.rows.iter().take_while(|row| !row.has_data()).enumerate();
        let (at, columns) = above_data.find_map(|(at, row)| Some((at, columns(row)?))).ok_or_else(|| {
            format!("no row above the data names the columns {}", names.map(|names| names[0]).join(", "))
        })?;
        Ok((self.rows.drain(..=at).next_back().expect("it was found"), columns))
    }

    pub fn number(&self, row: &Row, column: usize) -> Result<f64, String> {
        let cell = row.cell(column);
        let wrong = |problem| format!("line {}, column {}: \"{cell}\" {problem}", row.line, column + 1);
        if self.has_decimal_commas && cell.contains('.') {
            return Err(wrong("has a point, and other numbers have decimal commas; use only one of them"));
        }
        let number = if self.has_decimal_commas { cell.replace(',', ".").parse() } else { cell.parse() };
        number
            .ok()
            .filter(|it: &f64| it.is_finite())
            .ok_or_else(|| wrong("is not a plain number, such as 21.5"))
    }
}

impl Row {
    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// The columns that are not empty.
    pub fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(|&column| !self.cells[column].is_empty())
    }

    /// Whether it has a number, or a spreadsheet's error in place of one.
    pub fn has_data(&self) -> bool {
        self.cells.iter().any(|cell| is_numeric(cell) || is_error(cell))
    }
}

fn is_comment(line: &str) -> bool {
    let line = line.trim();
    let (first, rest) = line.split_once(Table::SEPARATORS).unwrap_or((line, ""));
    let is_hidden_number = first.starts_with("###") && is_numeric(rest.trim());
    line.starts_with('#') && !is_error(first) && !is_hidden_number
}

/// With any marks for decimals and thousands.
fn is_numeric(cell: &str) -> bool {
    cell.replace([',', '.'], "").parse::<f64>().is_ok()
}

/// Such as `#DIV/0!`, `#NAME?` or `#WERT!`. They differ by language, but only the one for a missing value lacks such an end.
fn is_error(cell: &str) -> bool {
    let is_shouted = cell.len() > 2 && cell.ends_with(['!', '?']) && cell == cell.to_uppercase();
    cell.starts_with('#') && is_shouted || cell.starts_with("#N/") || cell == "#NV"
}
